# `kafka in --restored` stopped for good at a batch from before a deploy

- **Found by** the model that put connectors' progress into backups.
- **Cause.** A partition's mark said "all records below this that the program places here". Only that program could say which those were, and a backup holds just the newest. A live space forgets old programs too.
- **Fix.** At level 7 a mark lists its records from the last whole batch on, so no program is needed. Only a caller of another revision is sent the list, since replies are kept for minutes.
- **A trap.** The old program also said which records were bad, so that a deploy could not let one in behind younger ones. Those are now listed too (`leaveOut`). My first design lacked that.
- **Considered.** Putting the earlier jars into backups, and back into the control group's history. That needs two new formats, and leaves the live case.
- **Cost.** A packed number for each record of the open batch, in the entry that has its tuple.
- **Test.** `RepeatsAfterRestoreTest.aSourceFinishesABatchThatWasSavedInPart`, which was the known issue's test, and `StreamsTest`.
