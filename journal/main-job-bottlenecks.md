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
4. **The first minute.** In two runs the whole service stalled once for about 300 ms, while the driver kept time. In the
   first run after a load, nodes paused for up to 369 ms. Neither showed in a run of ten minutes on processes that had been up for
   some minutes. Compilation and the first touch of heap pages are suspected; neither was shown to be the cause.

Doubling the traffic adds only a quarter to the nodes' time, because the upper cells run once in every run however
little has changed. For the same reason the nodes are never idle under light traffic: runs just get shorter. Next would
be a cheaper lookup, or a second service on another machine.
