# A trigger that a paused rule holds is passed by younger ones of its bag

**Found** by the simulator, in a reviewer's fresh seeds: one of 600 with the focus `ahead` (1950000597). Working ahead has no part in it. **Open.**

**It showed** as one rule that fired two triggers at a key in the wrong order. Another rule of their bag was paused, and came first only for the older.

**Cause.** Since [a pause only delays](../a-pause-only-delays.md), a rival leaves a trigger to a paused rule that comes first for it. Its task is dropped, and the resume makes it anew.
So nothing holds the key's place meanwhile, even in a bag that is `inOrder()`. If the paused rule then lacks an input, the rival gets the older trigger last.
It is of one kind with `paused-rule-is-passed`, where the younger trigger is in another bag. By its code, 0.7.0's rival took both at once, in order, and so also took what the paused rule could have used.

**An idea, untried.** Before a rule that keeps order fires, ask whether a paused rule holds an older tuple at its key. That needs the oldest held tuple of each key, or each task would search its key.
It would also stop the other branches of a program that dispatches on `when`, at those keys, which may be right only for `inOrder()`.
And the younger tasks must come back if a client takes the held tuple, or the space would seem finished.

**Test.** `PausesOnlyDelayTest.knownIssueAYoungerTriggerOfItsBagPassesOneThatAPausedRuleHolds`. The checker excuses no such case, so a campaign meets it now and then.
