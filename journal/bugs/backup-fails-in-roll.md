# A backup failed in a rolling restart

- **Found by** an outside test of the operator's tools, by a model.
- **How it showed.** "Version 0 is no longer kept", once the third node of three had restarted.
- **Cause.** A pinned version lived only in its replicas' memory, and a backup started afresh only before its first byte.
- **Fix.** [Pins now outlive most restarts](page-expires-in-restart.md). Where they do not, as before `cluster finalize` or after moves, the backup empties its file and takes a newer snapshot. It tries twice, and once more for every three nodes.
- **Cost.** A backup for which the nodes lack memory takes that many times as long to fail.
- **Test.** `LastingScansTest.aBackupThatLosesItsSnapshotBeginsAgain`.
