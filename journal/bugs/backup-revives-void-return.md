# A backup held rows that never came back

- **Found by** an outside test of the project's own suspicions, by a model.
- **How it showed.** A removal and then a late return arrived during the run that a backup held. The live space stayed empty, and the restored one had four rows.
- **Cause.** Backups left out waiting writes and removals, but kept every waiting return.
- **Fix.** They keep only a timely return, which undoes its take. A late one is a write for a later run.
- **Cost.** None.
- **Test.** `ExportsTest.aBackupHasAWaitingReturnOnlyIfThatUndoesItsTake`.
