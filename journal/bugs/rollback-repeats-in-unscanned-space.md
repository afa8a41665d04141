# A keyed rollback repeats after the restore of a first snapshot

**Open. Found** by an outside check of other fixes, by a model.

**It shows** when the backup has version 0. The repeat undoes a later deploy.

**Cause,** by reading. `RollbackNote.wasRestored` takes a first version of 0 for a space that was never restored.

**Tried.** Nothing yet. Always asking would make each keyed rollback wait for a partition.

**Test.** `tools/known-issues/rollback-repeats-in-unscanned-space.py`, which is expected to fail.
