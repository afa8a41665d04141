# What limited the main job, one thing after another

The early estimate was 28 cores for 40,000 updates and 50,000 lookups a second, limited first by task time in busy
towns, then by log bandwidth, then by the tail of a run. The first whole version used about half of that, and none of
the three was what failed it.

## The three that were expected

- **Task time** is about one core in all, at 26 µs an update. Busy towns never showed: the updates of a run fold into one
  task a cell, and subtrees of 16,000 vertices are dealt over all partitions.
- **Log bandwidth** would have been about 40 MB/s a replica, by the sizes of patches and messages. A better patch format
  cut its largest part to under a quarter ([patching-rows.md](patching-rows.md)). Messages between cells are now the
  larger part; the same trick would suit them, and was not needed.
- **A run** takes about 130 ms in five stages, so freshness has room for a factor of three.

In the first profile of a node, rule bodies were 41% of its time, applying entries as a follower 9%, finding
differences 8%, sockets 14%, the log 7%, the collector 7% and the mirror's fetches 5%.

## The ones that were found

All rows: 50 million edges, three nodes, one service and the driver on one otherwise idle 32-core machine; 25 s of rising
load just after starting the processes, then 30 s measured; no wrong answer. Times are p99 in ms.

| commit | nodes | service | updates/s | freshness | acks | lookups | cores: nodes + service |
|---|---|---|--:|--:|--:|--:|--:|
| 63da82f | G1, first run after the load | ZGC | 40,000 | **1,049** | **144** | 17 | 6.1 + 6.8 |
| | G1 | ZGC | 40,000 | 406 | 58 | 8.5 | 6.0 + 6.5 |
| | G1 | G1 | 40,000 | 594 | **181** | **149** | 5.5 + 7.5 |
| | G1 | G1 | 80,000 | 950 | **217** | **408** | 7.5 + 11.5 |
| | G1 | ZGC | 80,000 | 565 | 99 | **32** | 7.5 + 11.9 |
| | G1 | ZGC | 80,000 | 528 | 91 | **30** | 7.6 + 12.3 |
| 8c7956b | G1, first run after the load | ZGC | 40,000 | 705 | **101** | 9.3 | 6.6 + 6.0 |
| | ZGC | ZGC | 40,000 | 610 | **108** | **192** | 6.0 + 6.1 |
| | G1, tenuring after one pause | ZGC | 40,000 | 375 | 64 | 19 | 6.0 + 6.0 |
| | G1 | ZGC | 60,000 | 447 | **110** | **126** | 6.9 + 8.4 |
| | ZGC | ZGC | 80,000 | 393 | 45 | 17 | 7.8 + 10.4 |
| | G1, tenuring after one pause | ZGC, 32 threads | 80,000 | 477 | 76 | 18 | 7.8 + 10.9 |

1. **The service's collector.** Each run replaces tens of MB of mirrored rows, which live until their cell next
   changes: the worst case for a copying collector. G1 paused for up to 167 ms against a goal of 10. The service runs on ZGC.
2. **The service's time for a lookup.** At 80,000 updates its 16 threads were more than half busy, and queues set the p99.
   Half of its profile was the search. Two near places on either side of a high cut swept the large cells above them
   with no bound, since they meet only there. Their low cells share vertices of that cut, though, which bounds the route
   early. With that, and three fewer cache misses for each row read from the mirror, the service went from 12.1 cores to
   10.7, on another seed, and 80,000 passed twice.
3. **The nodes' pauses** under G1 are about 27 ms, once a second, and up to 60; they are most of an acknowledgement's p99.
   Tenuring sooner did not shorten them. ZGC gave the best run of all and one of the worst, with allocation stalls of
   up to 97 ms, and it costs tiny tasks 40% ([jvm-flags.md](jvm-flags.md)), so nodes stay on G1.
4. **The first minute** missed the limits in every run that had no warm-up. It has an entry of its own:
   [the-first-minute.md](the-first-minute.md).

Doubling the traffic adds only a quarter to the nodes' time, because the upper cells run once in every run however
little has changed. For the same reason the nodes are never idle under light traffic: runs just get shorter. Next would
be a cheaper lookup, or a second service on another machine.

## The ceiling under default settings

60,000 updates a second passed for 15 s, and 70,000 and 80,000 missed on lookups, with a p99 of 29 and 21 ms. At 100,000
(10 million edges) the service's threads were saturated. Freshness and acknowledgements still held at 80,000. The service's
profile at 40,000, on 5 million edges:

| Share | What |
|--:|---|
| 34% | the search's own arithmetic |
| 18% | finding rows in the mirror, probably in cache misses |
| 21% | the kernel, for one read and one write a request |
| 6% | the collector |
| 5% | following the runs |

| Tried | Result |
|---|---|
| 24 threads for 16 | No better: at 100,000, lookups' p99 settled at about 55 ms with either. |
| Shenandoah, for the huge pages that ZGC cannot get | The HTTP threads took about 15% less, and the collector 3 cores. |
| Generational Shenandoah | 10.2 cores against ZGC's 7.0 at 40,000, and saturated at 80,000. |

Not built: one flat array for each cell's `Shape` and `Weights`, which would remove most of some fifteen dependent
misses a cell. The nodes then copied 400 MB of rows a second to change 5% of their bytes, and now
[patch them in place](patching-rows.md#patching-in-place). A node's profile after that, at 40,000 on 50 million edges:

| Share | What |
|--:|---|
| 41% | rule bodies, of which 5 points are decoding rows |
| 16% | the loop thread: sockets and wake-ups |
| 8% | the collector |
| 7% | the log |
| 6% | applying entries as a follower |
| 5% | finding differences |
| 2% | the mirror's fetches |

No part of the runtime is now worth more than a sixth of a node, and the nodes are not what limits the job. After these changes,
80,000 passed once on 17.5 cores, and missed once on lookups, with a p99 of 31 ms. At 120,000 the service's threads were saturated, with lookups 1.7 s late; the nodes
used 7.7 cores.

## Grids, and many new edges

Where cuts are wide the top cells stay open, and a lookup searches their children's cliques with a queue. It offered each
entry to the queue's labels one by one, at about 5 ns an entry. Now each clique keeps its own times, lined up as its rows
are, adds a row in as a vector, and queues only its least. Backwards it must read columns, which miss the cache, so the two
ends take turns by work and not by queue length. Mean µs on a busy machine:

| | in a town | in a region | across the country |
|---|--:|--:|--:|
| grid of 4 million edges, before | 630 | 6,500 | 19,700 |
| after, three runs | 270 to 420 | 2,000 to 2,800 | 5,300 to 9,000 |
| 10,000 new edges across the map, before | 2,400 | 8,600 | 19,000 |
| after | 340 | 2,200 | 3,000 |

The grid now passes at 1,000 updates a second. At 5,000 its acknowledgements miss: a run of 1,000 updates rewrites 118 MB and
has tasks of 50 ms. Closing the top cells too was ruled out by estimate, at half a second of one thread in every run.

## Overload

Requests that a busy service has not read wait in their sockets, where no counter sees them. But an event loop serves all its
ready sockets in a round, so a round's length is the queue's. After two rounds in a row of over 100 ms and 200 requests, the rest of
the round gets 429. One long round may be a pause, and the count keeps a slow machine from refusing a few clients. A client
that bounds its connections, as our driver does, queues on its own side and is never refused. Traffic has a second bound,
on the rows that are saved and not yet in the answers. With the rule paused, it refused from the twelfth file of 10,000 rows.

## Placing cells

Places were first counted separately for each level, so the first cell of every level, the root included, lay in partition 0.
That partition also coordinates the runs, and with 1,000 partitions it filled a 58 MB heap. Cells now go to the partition with the
fewest estimated bytes. The first estimate gave only upper cells a term for the square of their cut. At 50 million edges that
gave 0.2 to 4.4 MB a partition around a mean of 2.7, but it left a grid's 12 partitions with 3 to 116 MB; all cells above the
leaves have that term now.
