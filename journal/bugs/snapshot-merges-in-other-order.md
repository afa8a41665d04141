# A snapshot merged in another order than the space

**Found by** an outside test of runs and snapshots, by a model.

**How it showed.** In a free-running space a bag kept the first of two arrivals, one from a task on another partition and one from a client. For 2 to 4% of the keys, one scan
showed one winner and the next scan the other.

**Cause.** A snapshot is the state on leaving a version, with the chunks that came late folded in. The live store had by then taken newer tuples, and folded the late ones in after them.

**Fix and cost.** If the program has a merge, a partition [stands still](../a-cut-waits-for-all.md) from its cut until the late chunks are in. Its tasks lose that time.

A plain bag needs no such wait. A late tuple there changes no other, and tuples from different partitions may arrive in any order.

**Test.** `CutsTest.aSnapshotMergesInTheOrderOfTheSpace`, with a chunk that is late by less and by more than a partition waits; the races of `sim/run --focus snapshots`.
