# After a rollback from tiers, a lease's outputs are refused for good

**Open.** A fix was tried and undone.

**Found** by an outside test of spaces in runs, by a model.

**It shows** after a deploy of `inTiersInPlace` and a rollback. A completion that the same program had accepted before gets 400, because its output lies in an earlier tier.

**Cause.** The partition and the client judge outputs by the tiers alone, which stay after a rollback.

**Tried.** 59431f73 allowed any tier, and carried backward outputs over to a joint run, as it did [tasks](rollback-from-tiers.md).
Carrying over gave [a silent wrong answer](carried-task-loses-its-place.md) for tasks, and this fix, which rested on it, was undone with it.

**Test.** `tools/known-issues/lease-refused-after-tiers.py`, an expected failure.
