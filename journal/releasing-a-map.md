# Releasing a map without a pause

## The problem

`load --replace` dropped the space and loaded it again. Lookups got 503 for 10 to 14 s on 4 million edges, closures and origins
were gone, and run numbers began again, so a service that was cut off could answer `min_run=6` from the dropped graph's run 93.
A heavy feed for graph A also changed all 3,480 edges of graph B: a request was translated into A's names and written to B's space.

## Where the next map is built

Only the last of these was built; the others were rejected on paper.

| Option | Trouble |
|---|---|
| A second space, and a pointer to it | `backup`, `drop` and `parked` with `--space meridian` would miss the map. Runs need an offset. |
| A second space, renamed over the first | Writes to the old space must stop at some moment, and a loader that dies then must not leave them stopped. A write that half the partitions took is applied twice. |
| **The same space, in other cells** | The count of partitions cannot change, and the upload shares the served map's runs. |

In one space, run numbers rise by themselves and a rule can switch atomically.

## How traffic gets there

| Option | Trouble |
|---|---|
| The loader copies, holds writes back, and copies the rest | The pause is as long as the second copy, and outlives a dead loader. |
| Services write to both maps | Not atomic, and a service that has not heard of the release writes to one. |
| Old cells forward for ever | After the switch an edge has two entry partitions. Runs follow real time only within one, so a later row can lose to an earlier. |
| **Old cells forward until one run, and are deaf after it** | A service must learn whether its write counted. |

The switch comes in a run's last stage and retires every cell before the run ends, so a write counts exactly if its run is at
most that one. The loader may die before it can tell anyone the number, which is why tasks got `Out.run()`. Waiting for each write's run to
finish would put a run's length into every acknowledgement. Instead a switch needs 32 runs of notice: a service whose view has no
notice knows that the next 32 runs are safe, with no clock involved.

Origins are too large to translate in a rule. The loader copies them, and the switch declines if a counter has moved since.
Services hold changes of origins back for up to 5 s when a switch is due, so that a steady stream of them cannot put it off.

## Idempotency keys

A key's promise rests on the same request giving the same tuples, and a new map gives others. So for 11 minutes a keyed request is first
written in each retired map's names: the cluster returns the first attempt's runs, or runs that are too late to count. Asking only whether
the key is known would be cheaper, but that check gives up after 2 s, and the first reply needs the old names anyway. For the same reason a
reply's warnings depend only on what was loaded, and not on what traffic has added.

The price was guessed at 30% of an index and is 70% (385 of 548 MB): shapes outweigh times. Dropping a retired cell's arcs is not tried.

## What was measured

10.1 million edges, three nodes and one service on one machine whose 32 cores had a load of 20 to 60 from other work, so delays are not figures.

| Updates and lookups a second | Node killed | Release took | Failed | Checked |
|---|---|--:|---|---|
| 2,000 and 2,500 | during the hand-over | 56 s | none of 324,817 lookups or 260,000 rows | 1,169 answers against Dijkstra, none wrong. Worst freshness 1.5 s. |
| 5,000 and 6,250, on data that 0.2.0 had loaded | during the upload | 93 s | none of 813,021 lookups or 790,300 rows | Nothing: the feed repeated 9,436 edges, so it would have hidden a loss. |
| 4,000 and 5,000 | during the notice | 72 s | none of 649,650 lookups or 320,300 rows | The last row of each of 200,429 edges; none lost. |

The first is `EDGES=10000000 RELEASE_AT=35 scripts/main-job.sh --rate 2000 --seconds 130 --warm-up 15 --kill-at 50`. None of them met the main job's limits on delay.

**At the main job's rate no row is lost, but lookups are refused.** Two runs had 10 million edges and TLS on separate virtual machines: three nodes of 4 cores, and
services of 8. A skewed feed noted the last row of every edge, and compared all with `GET /v1/traffic` at the end. One node got `kill -9` 30 to 35 s into the release.

| Commit | Services | Updates and lookups a second | Release took | Rows | Lookups |
|---|--:|---|--:|---|---|
| 7220d8b4 | 1 | 33,400 and 50,000 | 108 s | none of 3,106,491 edges lost | None failed during it, but the service was seconds behind before it began. |
| 2918e114 | 2 | 40,500 and 50,000 | 83 s | none of 3,020,833 lost; 7 requests got 429 and were repeated | **2,411 of 9 million got 429**, and others waited up to 8 s. |

In the second, the services answered about 35,000 a second from the start of the hand-over until just after the switch, some 20 s in all. The node died as that began.
Each was also fetching the new map, which doubled its cache, and then met cells for which it had no digests. Which of these cost the time was not profiled.

Without a release, the commits before and after ran side by side at 5,000 updates a second on 2 million edges. Both used 2.0 cores in
nodes and 0.9 in the service, and 0.46 tasks for each update. A loader that was killed during the hand-over left 575 MB, which
the timer had deleted three and a half minutes later.

A full node refuses the write by which a release would take itself back, so the loader reads the nodes' sizes before and during the upload.

## Fetching the next map gently

Services fetched the next map as they fill an empty cache, eight batches of 400 cells at a time. The loader carried traffic over meanwhile, and guessed how long they would need.

| Question | Chosen | Rejected, and not built |
|---|---|---|
| How fast? | One batch of about a megabyte, and then a rest three times as long as it took. A busy node or service so slows the fetch by itself. | A fixed rate is wrong for either small or large machines. |
| How does the loader know? | A fetching service changes one row every second, and the loader waits until that has stood still for 3 s. No clocks are compared, and a dead service holds nothing up. | A row for each service needs a new table, and somebody to clear it. |
| The switch rewrites every old cell's times | From the notice on, a service drops those that were too many to push. It used to fetch them all before it showed that run. | |

These had 10 million edges and 8,000 updates a second, with one node, the loader, the services and the driver on eight cores that other work overloaded. Delays of lookups therefore say little.

| One run each | Fetching took | Runs a second meanwhile | Freshness p99 in its worst second, and in the others |
|---|--:|---|---|
| Before; one service and 10,000 lookups a second | 4 s, with the hand-over | 1 to 3, from 4 | 3.5 s; over 1 s for 5 s |
| After; one service and 3,000 lookups | 21 s, the first 15 under load | 4 | 0.69 s; 0.45 to 0.66 |
| After; two regions, 3,000 lookups, and a driver that had just started | 19 s | not counted | 1.0 s; 0.43 to 0.80 |

In the last run the hand-over then had two seconds at 1.1 s. All 48 answers that it checked were exact.

**The switch still broke the limits for about 4 s.** Freshness reached 3.2 s there, acknowledgements 2.6 s, and lookups 0.3 s. The likely cause is that it runs a task for every old cell within one run.
To end that, forwarded traffic would have to pass a few gates that the switch closes, and the cells could retire later. That was [built later](a-switch-through-gates.md).

## Edges that traffic adds

Random pairs of vertices, added to a million edges with an index of 55 MB:

| Added | 1,000 | 3,000 | 4,000 | 9,900 |
|---|--:|--:|--:|--:|
| Index, MB | 70 | 79 | 86 | 172 and 247 |

The first limit, 10,000, was a guess and too high: in one of two tries tasks failed on nodes of 1,000 MB, and on a cluster that was
84% full the run stopped. On 10,000 vertices the same edges make an index of 6 MB, because its few cells open. On 10 million edges, 10,000 add 149 MB. The limit counts edges and not the
cluster's free memory, so a nearly full cluster can still be filled within it.

## Retrying a failed task

Only a failed task's trigger is parked, and later changes to its cell went on. A retry then put an old weight, or an old entry of a clique,
over a newer one. A rule cannot tell a retried tuple from a new one, and making every `gather` wait behind a parked tuple would stop
programs that count on going on. So a bag may ask for it with `inOrder()`, at one test of an empty tree for each tuple.
