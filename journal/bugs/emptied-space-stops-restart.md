# Emptied partitions kept their checkpoints, and a node could not start

**Found by** an outside tester of 0.7.0, a model.

**How it showed.** Three spaces had each worked off a backlog of 120 MB, and a fourth held 120 MB. On heaps of 256 MB a restarted node ran out of memory, often again and again. Deleted rows also stayed on the disk for good.

**Cause.** Removals are small entries, which the log carried forward in place of a checkpoint. A start then loaded all checkpoints at once, in a race with the replays that emptied them.

**The fix** has two parts, since a crash can come before the first, and 0.7.0 has left such folders.

- `Shrinkage` follows each state's size on the heap. A file's size would not do: tiny rows take five times their bytes. A state that has halved is saved again, out of turn. So are those that have shrunk most, once a start would pass through more than the node can spare.
- `LoadingLine` lets replicas load together only as far as they fit the account. The others wait until those before them have caught up. A node whose files fit starts as before.

A checkpoint at every fall from a peak was rejected on paper: a busy queue falls many times a second.

**A wrong guess.** A replica first left the line once it had replayed its own log. One that had missed the removals then still held its rows, so it now also waits for the state that its leader has named.

**Left.** The line does not know which files will shrink. If one stale checkpoint does not fit beside the live states that came before it, it is loaded all the same. That takes a crash within moments of the removals, or a folder of 0.7.0, and spaces of very few partitions.

**Test.** `ShrunkenStatesTest`.

**Cost.** Draining a partition writes its size in checkpoints once more, at most, unless the node is nearly full.
