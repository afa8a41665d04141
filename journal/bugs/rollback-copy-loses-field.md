# A rolled-back rule's copy of a record had defaults in its newer fields

**Found by** an outside test of the engine, by a model.

**How it showed.** A rule copied a van's order into a bill. After a rollback the bill's order had a tip of 0, and the van's had 7.

**Cause.** The guard looked only at tuples that left the space. The internal docs admitted that, but the manual promised to park the task.

**Fix.** [The guard now lists the safe cases](../guarding-rolled-back-tasks.md). It covers every tuple that the task has seen.

**Cost.** A task that only looks at one order with a tip, and makes an unrelated one, is parked too.

**Test.** `RolledBackTasksTest.everyStampStaysWithItsOwner`.
