# Services that hold one region

## Problem

Every service cached the whole index and followed every change. At 2 billion edges that is 100 GB each, and more services
bring no relief, since each pays for all the traffic. Yet any service must answer any request exactly.

## Choices

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| What is a region? | An equal span of cell numbers, rounded to subtrees. Only the cells across a border are shared. | All subtrees of one level: every service would follow every cell above it. |
| A lookup at the wrong service | Sent whole to the region where it ends. That leaves only a far *start* to ask for, and an origin's is kept for the run. | Labels for both ends, which is two questions for the 97% of pairs that are local. |
| Which run? | The newest that all have shown, with a second of patience. Each keeps a run for half a second after the next is agreed. | The asker's newest. Every lookup just after a run would wait for the slowest service. |
| Transport | The cluster's frames and TLS, on a second port. | Batches over HTTP, where one slow question holds up its batch. |
| Finding each other | A table in the space, with random tokens that both ends check. | Addresses alone: a restored copy of the space would lead to another cluster's services. |
| A service is lost | The asker runs the same errand on fetched rows, 32 lookups at a time. | A stand-in, which has no room for two regions either. |

Writes needed regions too. Checking a row reads its cell's `Shape`, so a service that took traffic from everywhere would have cached
half the index. The row's own region now checks it.

## What failed

The first version let other regions' rows into the cache like any others. The benchmark begins by listing the changed edges, which reads every
cell. That one service then had 871 allocation and relocation stalls in the collector, where another had none, and the lookups' p99.9 was 880 ms.
Such rows are now held only in passing, and the p99.9 was 164 ms. The list has since gone to each region's service as well.

The guess that a quarter of the index would fit the usual cache, 40% of 2 GB, was wrong: a share was 745 to 783 MiB, of which the ids
were about 135. A regional service now takes 55%.

## The ids

Every service needs every id, to know where to send a request. As rows they take 8 bytes each, or 5.6 GB at two billion edges beside 6 GB of cells.
So a large graph's service held only its own, and fetched the others' pages into the same cache, where they could push its cells out.

| Option | Verdict |
|---|---|
| Each service publishes the spans of ids that it holds | Not built. A far start and each row of traffic would need another round trip for their names, and shuffled ids have no spans. |
| A smaller stored page | Not built. It changes the format, for a cost that only regional services have. |
| **A packed copy beside the mirror** | A page's 4,096 names share under 256 stems, so each takes two bytes. A quarter of 50 million edges went from 775 to 656 MiB. The same copy gives `GET /v1/regions` its spans. |

It still grows with the whole graph, and equals a region's cells at about 70 regions.

## Without a majority

`stale=ok` lookups hung in an outage in three ways.

- **They needed another region's rows,** for a position, a map's node or an open cell. An errand for each kind would have been four more, and the next
  kind would have hung again. So any foreign row that the cluster has not sent within 100 ms is borrowed from its region's service, at the same run.
- **Services stopped at different runs.** One that had the last run went on to it when its patience ended, and the others could never follow. It now leaves the common run
  only once the cluster has shown that it still works, or a request names the newer run. This was found by reading.
- **Those that waited used up the room of those that need not,** which got 429. Room is now asked for only when a lookup finds that it must wait.
  The outside check's 278 refusals were not reproduced, so this may not have been their cause.

## When one service is slow

Doing a slow service's work for it was the only remedy, and it costs a hundred times as much. So any trouble could spread. Now:

| It is | The asker |
|---|---|
| overloaded: a lookup has waited 200 ms for a thread | refuses too, with 429 |
| past the run that was asked for, or skipped it | begins the lookup again at a later run |
| silent for five of the asker's own ticks | covers for it, and refuses what has waited 2 s for a turn. Silence used to be by the clock, so an asker's own stall made it drop every peer. |

Four services took 50,000 lookups a second, and for 12 s each was confined to half a core. Before and after, they served 15,000 to 19,000 a second
meanwhile, and 67,000 to 87,000 afterwards. Before, their caches also grew by 125 MB of each other's rows; after, nothing was covered, and 0.2% got 429.
The queue stood mostly in the driver, whose connections are bounded, so this shows no collapse and no quick shedding either.
What the old rules did at full size is in [two-billion-edges.md](two-billion-edges.md).

## The delay of a lookup

A lookup at its own service takes one round trip, a forwarded one two, and one from another region a third. A path adds one for each foreign subtree that it crosses.
Between these virtual machines a loaded round trip takes 2 to 3 ms, and the driver sends on a tick of 1 ms. The search is under 0.1 ms. So the floor for the median is
about 3.5 ms at the right service and 5.5 ms at any.

50 million edges, 20,000 updates and 25,000 lookups a second, with TLS. Three nodes had 4 cores each. Four services with heaps of 2 GB, and the driver, had machines of 8.
Each row is one run of 25 or 40 s, on the same machines.

| Lookups go to any service | Pairs p50 / p99, ms | Cross-country p50 | Services' cores |
|---|---|--:|--:|
| at the start | 7.3 / 21.8 | 9.9 | 4.7 |
| with the changes above | 7.8 / 21.4 | 10.2 | 5.1 |
| **forwarded at once, by the thread that has the request** | 5.5 / 13.4 | 7.5 | 5.1 |
| the same, but sent to their own region | 4.5 / 38.7 | 6.8 | 4.3 |

Waiting 2 ms to share a packet had saved nothing. The last row's p99 is its first two seconds, in which the driver stalled; its other seconds had 8 to 23 ms.

On the later code, with machines of 6 cores, a minute after 40 s of warming up kept every limit: p99s of 203 ms for freshness, 62 for acknowledgements, and 16.8 and 17.5 for lookups, with 1,720
answers checked and none wrong. Services that were restarted and warmed for 25 s **missed**, with 24 and 26 ms. Keeping at least three HTTP threads at work gave 103 ms in its one whole run, with the driver late, and was dropped.

## Traffic

The other regions' verdicts on a request's rows decide only its warnings, unless the graph is a map. So the rows are now saved while those are asked for.
Its gain was not measured by itself. At first each such draft took room for new edges, and at 900,000 rows a second that refused 1.6% of them.

`GET /v1/traffic` ended a page at every 2,000 cells and at every foreign subtree, and each page waited for a fresh run. A page now takes up to 250 ms, and its
link asks for no later run. At 150 million edges six pages gave 565,000 rows in 2.4 s.

## Left open

- Tables, reach sets and the map's roads read other regions through the mirror.
- A position's region is guessed from boxes that overlap. A wrong guess costs fetches.

[Following the top](following-the-top.md) and [Slow and new services](slow-and-new-services.md) go on from here.
