# A backup left out the tuples of a lost deploy's types

**Found** by a new tester of 0.7.0, a model.

**Symptom.** After an accepted loss of the control group, `backup` exited with 0, and its restore had none of a table's 100 rows.

**Cause.** The file's head named all types that the partitions know, but the tuples were fetched by the control group's list. The test looked only at the head.

**Fix.** One list serves both.

**Test.** `LostLayoutsTest.aBackupHasTheTuplesOfALostDeploysTypes`.
