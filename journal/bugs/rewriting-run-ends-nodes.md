# A run that rewrote a large space ended its nodes

**Found** by an outside test, by a model. **Mended in part.**

**It showed** with a space in runs that filled half of each heap, inside its quota. A run replaced every row, and nodes ran out of memory.

| Cause | Fix |
|---|---|
| The last run's version was never dropped. A heap dump had 92 MiB in it, beside 95 of live rows. | During a run it goes, once versions take the account past its limit and it holds more than its partition's share of their room. |
| Only the oldest version was charged, at no more than its size. After a load that is the empty one, so the next run was free. | The three newest are estimated too, and the largest counts. |
| What a leader's checkpoint holds is never weighed, and followers each assume the whole room for theirs. | **Open.** |

The estimate counts rows that came and went, so a version is weighed exactly before it goes. It never goes between runs, when no other need come.

**Cost.** On such a node a mirror's misses are refused as `EXPIRED`. `view.compute`, and so Meridian's `stale=ok` lookups of uncached rows, wait for the run's end. That is less than "at once",
and also meets a node that would have come through with over three quarters of its heap live. Making the run wait would stop it for good, since only its end frees the version.
Halving the quota would refuse data that 0.3.0 holds.

**The attempt at checkpoints.** `Feed` charged what each had lost to later entries, hurried it at a quarter of the room, and had a leader give it up past all of it.
The script passed 5 of 5 times with four partitions. It was left out: by reading, the estimate would have a busy queue's leader give up every checkpoint on a half-full node, and fill its disk.
It needs the exact weight too, and a leader that pauses its tasks in place of giving up.

**Tests.** `RewritingRunTest`. The script `rewriting-run-ends-nodes` now has one partition, with which a node still ends.
With four it passed 3 of 3 times. With 32 partitions in heaps of 600 MB a node ended in 1 of 3 tries, and in 2 of 2 before.
