# After a rollback from tiers, a lease's outputs were refused for good

**Found** by an outside test of spaces in runs, by a model.

**It showed** after a deploy of `inTiersInPlace` and a rollback. A completion that the same program had accepted before got 400, because its output lay in an earlier tier.

**Cause.** The partition and the client judged outputs by the tiers alone, which stay after a rollback.

**Fix.** Under a program that leaves the tiers out, both allow any tier. The run that takes the completion in must then be joint. A partition is sure of that once it has seen a joint run
under such a program, and stores the fact (`Tiering.review`). Until then it asks for a run, and turns such a completion away as busy, keeping its lease. If the tiers come back, the next run is still joint.

**Tried.** 59431f73 carried backward outputs over to a joint run, and was undone with [its carrying of tasks](carried-task-loses-its-place.md).

**Cost.** One more run after such a rollback, and one joint run after the tiers' return.

**Test.** `GainedTiersTest.afterARollbackALeasesOutputsMayGoToAnEarlierTier` and `aLeasesBackwardOutputsWaitForRunsThatAreStillApart`.
