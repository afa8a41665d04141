# A target that hung blocked `promote --force`

**Found by** an outside tester of 0.7.0, a model.

**How it showed.** With a named pipe in the next step's place, the standby said nothing, and `promote --force` timed out.

**Cause.** One loop read the target and the operator's word in turn, and a folder has no time limit.

**The fix.** A fetch changes nothing of the standby's, so the standby does not wait for it. `TimedTarget` reports a call after 10 s, and gives it up after 30 s, or later if that has happened before. Output is printed on a thread of its own, since a blocked pipe stopped a follower in the same way.

**Test.** `StandbyTest.aTargetThatHangs...` and `TimedTargetTest`.

**Cost.** Each call to the target changes threads.
