# A lease woke no task that waited for `gather` to find less

**Found** by an outside test of the engine, by a model.

**It showed** with a guard that a smaller `gather` passes, such as `isEmpty()`. A worker leased the only job; the waiting task slept,
an equal younger one fired, and `await` said finished.

**Cause.** Waiters were woken when a tuple entered or left a key, or came back from a lease. Setting one aside was taken to enable
nothing, which is true of every input but `gather`.

**Fix.** All three ways of setting a tuple aside now count as a change of its key: a lease, a task's failure, and a given-back tuple that
the program no longer accepts. The second showed the same fault; the third is from reading, as `all` sees that tuple arrive.

**Cost.** A lease tries the unindexed waiters at its key again, as a take always did. Not measured.

**Test.** `WakingTest.aLeaseWakesATaskThatWaitsToGatherLess` and `soDoesATupleThatIsParked`.
