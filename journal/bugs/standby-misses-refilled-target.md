# A standby stopped following a target that was lost and filled again

**Found by** an outside tester of 0.7.0, a model.

**How it showed.** The follower began again on an empty folder. The standby said nothing, and `promote` served 60 of 1,000 rows.

**Cause.** A follower numbers an empty target from 0, and the standby took "no higher number" for "up to date".

**The fix.** After each listing the standby reads its own step, or the next, and compares the ids. If neither matches it loads a later state of the same space. If the target has only earlier ones, or another space's, it says so, and only `--force` promotes it. See [the standby's design](../a-standby-with-an-identity.md).

**Test.** `StandbyTest.whateverBecomesOfItsTarget...` empties and rewinds the target at random steps, and compares the promotion with a restore. `anOldCopyOrAnotherSpacesBackup...` has the refusals.

**Cost.** One more read every 10 s.
