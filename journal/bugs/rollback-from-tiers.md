# A rollback from tiers parked tasks of a program that never fails

**Found** by [the simulator](../gaining-tiers.md#in-random-storms), which then excused it, and again by an outside test of the clients, by a model.

**It showed** when a space that had gained tiers was rolled back while a run was open. A task of the first program emitted to an earlier tier and was parked, until a retry finished it.

**Cause.** A revision takes effect in mid-run. A run that began apart cannot become joint, since the earlier tiers have ended it.

**Fix.** The program no longer meets such a run. Before its hold or its entry, the deploy asks partition 0 to begin only joint runs (`JointRuns`, `Joining`), and waits until the earlier
ones have ended under the present program. Partition 0 stores the wish. It drops it when the program has come, or after two minutes in which no revision did.

**Tried or weighed.** A task that emits backwards in run *n* has no right place once tier 0 has worked on run *n* + 1.

| Idea | Why not |
|---|---|
| Retry the task in a joint run (59431f73) | It [silently lost its place at its key](carried-task-loses-its-place.md). |
| Hold its key too, or merge the open runs into one | The rest of run *n* sees the writes of later runs, and nobody is told. |
| Commit it, and deliver its tuple later | Tier 0 has missed that tuple in run *n* + 1, while the task has missed what tier 0 sent then. No serial order has both. |
| Wait without a limit, or refuse | A rollback is the way out of a run that a faulty program never ends. |

**What remains.** So after 30 s the rollback goes ahead as before, and a backward task of those runs is parked, which the operator sees. The time is counted in rounds that all partitions answer:
an outage makes the rollback fail as unavailable, and does not use the time up.

**Cost.** Such a rollback takes as long as the open runs, up to 30 s, also when a paused rule holds one up. Tier 0 begins no run meanwhile. After one that is refused late or killed,
runs are joint for two minutes. One more request, and one more row at partition 0. Each batch tests two more fields; speed was not measured.

**Test.** `GainedTiersTest.aRollbackLetsRunsThatAreApartEndFirst`, `anOutageDoesNotUseUpARollbacksPatience` and `aRollbackStillEndsARunThatTheTieredProgramNeverWould`.
The simulator now excuses only a task that *names* a key of another tier, in a program that was drawn to do so.
