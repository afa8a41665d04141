# An `only_*` restriction was dropped at an extract's border

**Found by** an outside test of Meridian's maps, by a model, which saw it once.

**How it showed.** The restriction's `to` way was in the file, but its next node was not. The other turns became legal.

**Cause.** `Bans` kept such a restriction only if the whole way was missing.

**Fix.** It is also kept if the way has no segment at the junction.

**Cost.** The map must be loaded again.

**Test.** `MapRulesTest.anOnlyTurnThatLeavesTheExtractStillBansTheOthers`.
