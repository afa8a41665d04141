# A run that rewrote a large space ended its nodes

**Found** by an outside test, by a model.

**It showed** with a space in runs that filled half of each heap, inside its quota. A run replaced every row, and nodes ran out of memory.

| Cause | Fix |
|---|---|
| The last run's version was never dropped. A heap dump had 92 MiB in it, beside 95 of live rows. | During a run it goes, once old states take the account past its limit. It never goes between runs, when no other need come. |
| Only the oldest version was charged, at no more than its size. After a load that is the empty one, so the next run was free. | 0.4.0 took the largest of four estimates. Now [the union of all is counted](../counting-old-states.md). |
| What a leader's checkpoint held was never weighed, nor was a copy for a follower, and followers each assumed the whole room for theirs. | They are counted like any other state, and their replica pauses when the room is gone. |

**Cost.** On such a node a mirror's misses are refused as `EXPIRED`. `view.compute`, and so Meridian's `stale=ok` lookups of uncached rows, wait for the run's end.
Making the run wait would stop it for good, since only its end frees the version. Halving the quota would refuse data that 0.3.0 holds.

**The attempt at checkpoints in 0.4.0.** `Feed` charged what each had lost to later entries, hurried it at a quarter of the room, and had a leader give it up past all of it.
It was left out: by reading, the estimate would have a busy queue's leader give up every checkpoint on a half-full node, and fill its disk.

**Tests.** `RewritingRunTest`, `SlowCheckpointTest` and `OldVersionsTest`.
