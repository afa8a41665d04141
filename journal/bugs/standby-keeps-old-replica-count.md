# A standby kept three replicas after its original got five

**Found by** an outside tester of 0.7.0, a model.

**How it showed.** The promoted space had three, and a restore of the same target five.

**Cause.** The standby compared a list of settings that lacked the count. The follower could also record a stale count from its cached map.

**The fix.** The standby compares the whole spec but for its revision, and the count, so a new setting counts by default. The follower refreshes its map for each state.

**Test.** `StandbyTest.itGetsTheReplicasThatItsOriginalIsGiven`.

**Cost.** Such a change fills the standby anew.
