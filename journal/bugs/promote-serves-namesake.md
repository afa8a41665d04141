# `promote` reported success for a space that had been deployed

**Found by** an outside tester of 0.7.0, a model.

**How it showed.** A deploy in the standby's cluster made an empty space of its name, and `promote` printed that it served. A trial restore ended the standby.

**Cause.** A hidden space did not hold its name, and `promote` accepted any space that had it.

**The fix.** A deploy or a restore waits while the hidden space has given a sign of life within 3 s, and is refused when its time runs out. `promote` accepts only a space whose entry in the map shows a promotion.

**Test.** `StandbyTest.neitherADeployNorARestoreTakesItsName` and `aNamesakeDoesNotPassForAPromotedStandby`.

**Cost.** A restore that follows a killed one starts up to 3 s later, and so does a standby that is filled anew.
