# A keyed rollback applied again after a restore

- **Found by** an outside test of the operator's tools, by a model.
- **How it showed.** A rollback was repeated under its key after a restore and a new deploy, and undid that deploy.
- **Cause.** Its receipt is in the control group, and a backup holds only what the partitions remember.
- **Fix.** At level 6, a keyed rollback also leaves a note in its space (`RollbackNote`). A repeat that finds it gets the space's present revision, since the restored space has no older history.
- **Cost.** A keyed rollback waits up to 3 s more if that partition is down, and then goes without a note. In a restored or recreated space it needs that partition.
- **Test.** `UpgradesTest.aRollbacksKeyOutlivesARestore`.
- **Later.** A backup that fell between the rollback and its note lacked the note, until [one came first](rollback-noted-too-late.md).
