# A write starved behind tasks at another key

**Found** by an outside test of the engine, by a model.

**It showed** with 10,000 unindexed waiters at a key that kept changing. The write of a row that a trigger at another key waited for ended as unknown.

**Cause.** A write waits for the earlier triggers at its key. For those on the agenda, the test was that no ready task of the whole partition is older, and
tasks that wake again keep their age.

**Fix.** Where that quick test fails, `Fences` looks through the agenda for tasks at the write's keys, and then rests a millisecond for each 4,096 of them.

**Found on the way.** A trigger that woke just before a write, with no number drawn in between, counted as having woken after it. If it
then waited for a round, the write overtook it.

**Not taken.** Counting ready tasks by key, which every task would pay for.

**Cost.** That look, only while a write waits behind a backlog. Not measured.

**Test.** `StarvingTest.aWriteWaitsOnlyForTheTasksAtItsKey`, and `EngineTest.aWriteWaitsForATriggerThatTheWriteJustBeforeItWoke`.
