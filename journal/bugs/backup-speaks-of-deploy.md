# A backup that lacked a majority said that a revision was saved

**Found** by an outside test of the operator's tools, by a model.

**It showed** with two of three nodes frozen: `revision 1 of b is saved, and takes effect once this is mended`.

**Cause.** A backup first waits for its revision, as a deploy does, and that wait put a deploy's words on any failure.

**Fix.** Only a deploy, a rollback and a restore add those words.

**Cost.** None.

**Test.** `RestoreTest.aBackupThatLacksAPartitionSaysSoAndSpeaksOfNoDeploy`. It had no script.
