# A refused take changed the result of a merge

**Found** by a test of the core on real processes, by a model.

**It showed** with no fault, and a merge that adds 1 for each arrival. Beside 32 refused takes, 2,001 arrivals counted as about 1,880.

**Cause.** While the tuple was away, arrivals merged among themselves. Its return then gave `merge(A, merge(B, C))`, and a merge need not be associative.

**Fix.** What arrives at a key that [a handover](../handing-over.md) holds is stored beside it, unmerged. When that ends, in any way, each is folded in, in order, before the key is freed.
Making them queue for the key would have stopped a whole channel, and every task that emits there. A snapshot does the same: returns first, then those arrivals, then its late chunks.

**Cost.** Such arrivals take their full size until the taker has answered. Every other arrival at a merged bag pays for a look at an empty map. One more kind of row, within format 4.
A taker that is cut off for longer than its handover still returns its tuple beneath the merged rest.

**Tests.** `TuplesAwayTest.arrivalsAreMergedOneByOneOnceTheTupleIsBackOrKept`, with a write, a local and a remote emit under a scan, and `aNewLeaderStillMergesTheArrivalsThatWaited`.
