# A full target was never pruned

**Found by** an outside tester of 0.7.0, a model.

**How it showed.** Started again with a shorter `--keep`, the follower repeated "No space left on device" and deleted nothing.

**Cause.** Pruning ran only after a successful save, and counted back from the newest state. It also shared a slot with new bases, so a refused delete postponed those for good.

**The fix.** Saving, bases, checking and pruning run apart, and `--keep` counts back from the present. States from before a gap go when they are due, and the parts of killed attempts are swept. See [pruning](../pruning-a-target.md).

**Test.** `TargetUpkeepTest`: `aFullTargetIsPruned...`, `basesAreSavedThoughNothingMayBeDeleted`, `statesFromBeforeAnOutage...` and `theAttemptsOfFollowers...`.

**Cost.** A few more listings each minute.
