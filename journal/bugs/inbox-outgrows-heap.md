# Small writes that waited for a run could take more than the heap once it began

**Found** by reading the code for growth that asks for no room.

**It showed** in the simulator: with a rule paused, a space in runs took small triggers until its inboxes were full, and its nodes passed their budgets as the run let them in.

**Cause.** A waiting write is charged its packed bytes. Once stored, a small trigger takes five times as much or more, and a run must admit all.

**Fix.** Each leader adds up what its waiting writes will take (`Inbox`), and refuses more as `busy` past its share of the free quota. Removals now heed the inbox's bound too.

**Cost.** A new leader reads its inbox once, at its first write.

**Test.** `FullSpaceTest.smallWritesThatWaitForARunAreHeldToWhatTheyWillTake`.
