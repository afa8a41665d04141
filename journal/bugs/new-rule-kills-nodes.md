# A deploy that gave a stored bag a rule ended every node, and again at each restart

**Found** by an outside test of runs and upgrades, by a model.

**It showed** when 2.6 million small tuples gained `expireAfter`, on nodes of 256 MB.

**Cause.** Nothing weighed the new program, and each leader made a task for every tuple whatever its room.

**Fix.** `deploy` and `rollback` weigh the stored tuples for each node (`ProgramRoom`), from figures that leaders and nodes already gave. If such a revision is saved all the same, a leader stops making tasks, runs none, and says why; takes, rollbacks and drops go on. See [the design](../one-gate-on-growth.md).

**Cost.** Such a deploy is refused, also if its rule would have consumed the tuples, or its `when` passed over them.

**Test.** `FullSpaceTest.aRuleWhoseTasksWouldNotFitIsRefusedUntilTuplesAreTaken`, and `AccountAgainstHeapTest.aRuleWhoseTasksCannotFitWaitsAndTheNodeGivesTuplesUp`.
