# A space's backup could not be restored on its own cluster

**Found** by an outside test of the operator's tools, by a model.

**It showed** after tasks had grown a space to 74 MiB, past its quota of 72, and it was backed up and dropped.

**Cause.** Imports were admitted like writes, against the quota. With that mended the restore still failed, with 115 MiB live. A heap dump showed the dropped space, held by its actor's next alarm: a timer cannot be cancelled, and may be an hour away. A replica that had moved away was kept likewise.

**Fix.** Imports may fill all but a 32nd of the account, weighed by the program's rules; see [the design](../one-gate-on-growth.md). An alarm reaches its actor through a reference that closing clears.

**Cost.** A large restore can leave other spaces no room for writes.

**Test.** `FullSpaceTest.aSpaceThatTasksGrewPastItsQuotaIsRestoredOnItsOwnCluster`, and `FullHeapTest.aDroppedSpaceLeavesTheHeapAtOnce`.
