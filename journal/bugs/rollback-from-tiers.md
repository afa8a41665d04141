# A rollback from tiers parked tasks of a program that never fails

**Found** by [the simulator](../gaining-tiers.md#in-random-storms), which then excused it, and again by an outside test of the clients, by a model.

**It showed** when a space that had gained tiers was rolled back while a run was open. A task of the first program emitted to an earlier tier and was parked.
`await` said finished, and reads showed four of five results.

**Cause.** A revision takes effect in mid-run. A run that began apart cannot become joint, since the earlier tiers have ended it.

**Options.**

| Option | Verdict |
|---|---|
| Enter the program only once those runs have ended | A rollback would no longer end a run that a faulty program never ends, or that a paused rule holds up. And a deploy's hold could not wait: the old rules would make tuples that nobody has judged. |
| Commit the task, and deliver its tuple later | A run's tasks would miss a tuple that, in the serial order, exists. |
| **Run the task later, and show no run without it** | Chosen. |

**Fix.** Such a task is parked, and a retry of it waits in the inbox (`Carryover`). A partition with such work tears every run that is not joint, so none of them is
announced, and asks for a joint one, which admits that work first. The request matters if the tiers are deployed again meanwhile. Tasks that were parked behind it
in an `inOrder()` bag follow it. The same carries [a lease's outputs](lease-refused-after-tiers.md).

**Cost.** After such a rollback, reads wait for the open runs and one more. The task sees the writes of all those runs. Until its retry, `parked` lists it.
Otherwise each task tests one more field, and each batch of a run that is apart looks into the inbox. Speed was not measured.

**Test.** `GainedTiersTest.aRollbackIntoARunThatIsApartParksNothingAndShowsOnlyWholeRuns` and `tasksThatKeepOrderGoBackwardsInTheirOrder`. They replace a test that
pinned the fault. The simulator's excuse is gone, and it fails a seed that ends with such a task still parked.

**What remains.** A task that *names* a key of another tier is parked in joint runs too, and so also after a rollback.
