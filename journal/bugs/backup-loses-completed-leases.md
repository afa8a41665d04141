# A backup in runs lost completed leases together with their outputs

**Found by** an outside test of the core, by a model, from a lead that another had noted while reading.

**How it showed.** Leases were completed while the next run was held up, and the replica that a backup was reading came back on an empty disk. The
backup exited with 0, and the restored space had neither the job nor its result for 24 of 40.

**Cause.** A backup held a run's tuples *and* the inbox: the writes, removals and completions that waited for the next run. It left out a tuple
that was marked as completed, since its outputs were in the inbox. But a replica that starts between runs serves its present state as the last run. Its tuples
are the run's, while its inbox and marks have moved on. So the inbox came from one moment, and the marks from a later one.

The fault is wider than that. Each partition ends a run at its own moment, so even with no failure the inboxes were of no one state: a backup
could hold a waiting write and lack one that had been acknowledged before it at another partition.

**Fix.** A snapshot's export has nothing of the next run (`Exports.addWaiting`), and a tuple whose lease was completed for the next run is saved as the
leased tuple that it was in this one. Nothing that was promised goes missing, because a backup asks for a *fresh* run: every write and completion that was
acknowledged before it began is in the run itself. Tuples on their way back from a cancelled take are still saved. Backups of earlier releases restore
their waiting writes as before.

Refusing to serve a state whose inbox has moved on was the first idea. It mends only the change of replica, and would leave a restarted cluster with no
readable run while one is held up.

**Cost.** None in time or format. A backup no longer holds some writes that were made while it began.

**Test.** `RestoreTest.aBackupInRunsHoldsJustItsRun…`. The simulator's `CopyAudit` lost its excuse for completed tuples, and
`SnapshotsTest.aBackupUnderLoadHoldsJustItsRun` demands the run exactly, where it allowed any prefix of each inbox.
