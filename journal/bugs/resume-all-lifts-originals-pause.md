# resume --all lifted the backup's own pauses

**Found** by an outside tester of 0.7.0, a model.

**Symptom.** The original had paused an expiry to keep 500 rows. The copy deleted them when its restore's pause was undone.

**Cause.** The restore merged both kinds of pause into one list.

**Fix.** From level 8 on the space remembers which pauses to keep, also through a backup of the paused copy, and the command names them. See [the design](../a-pause-only-delays.md).

**Test.** `PausesOnlyDelayTest.theBackupsOwnPauseOutlastsEveryResumeOfAll`.
