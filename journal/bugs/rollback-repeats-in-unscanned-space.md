# A keyed rollback repeated after the restore of a first snapshot

**Found by** an outside check of other fixes, by a model.

**How it showed.** The backup had version 0. After the restore, the repeat undid a later deploy.

**Cause.** `RollbackNote.wasRestored` takes a first version of 0 for a space that was never restored.

**Fix.** A restored space starts at version 1 or above.

**Considered.** Always asking would make each keyed rollback wait for a partition.

**Cost.** None. [A backup between a rollback and its note](rollback-repeats-after-restore.md) still lacks the note.

**Test.** `UpgradesTest.aRollbacksKeyOutlivesTheRestoreOfAFirstSnapshot`. The older test restored under a dropped name, which raises the version anyway.
