# After restarts, each repeat at a goal was refused as expired

**Found** by an outside tester of 0.7.0, a model. **Kind:** broken promise. A count got a goal in an outage. After a rolling restart each repeat got 404, in a healthy cluster.

**Cause.** The coordinator answered the goal with its last version, which the restarted replicas no longer had. The read tried four times, each time with the goal.

**Fix.** Only the first try keeps the goal.

**Test.** `KeptGoalsTest.aRepeatGetsANewerVersionIfRestartsHaveDroppedItsOwn`.

**Cost.** None.
