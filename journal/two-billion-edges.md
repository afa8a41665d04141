# Two billion edges

## The aim, and the result

Meridian's real graph is to take 40,000 updates and 50,000 lookups a second for ten minutes, while a machine dies and another joins.
**It did, with no request failed and no checked answer wrong. One limit was missed: that on lookups between two vertices, by 2 ms.**

| | Limit | Aim | Measured |
|---|--:|--:|--:|
| Machines | 80 | 56 | 64, and the one that joined |
| From nothing until the services listen, minutes | 15 | 6 | 7.1; 8.6 until all were warm |
| Freshness p99 between faults, s | 2 | 1 | 1.49 |
| Acknowledgement p99, ms | 100 | 50 | 75 |
| Lookups from origins, p99, ms | 20 | 10 | 17.9 |
| Lookups between two vertices, p99, ms | 20 | 10 | **21.9** |
| Vertices that an update touches | a few thousand | | not counted; 1.02 tasks an update, each on a cell of at most about 2,000 |

This is one run, on 3e9621ef, of `generated:2000000000:46`: 701,460,705 vertices and 1,992,697,182 edges. Forty-eight nodes of 4 cores held 256 partitions. Sixteen machines of 8 cores
loaded a part each, and then served a region each. Three drivers sent each lookup to its region's service, and the traffic to any. All were virtual, with TLS,
and other clusters ran on the same farm. The [manual](../docs/internals/main-job.md#two-billion-edges) has the commands.

| Milliseconds | Count | p50 | p99 | p99.9 | Worst |
|---|--:|--:|--:|--:|--:|
| freshness | 24,000,000 | 639 | 1,417 | 2,523 | 2,949 |
| acknowledgements | 24,000,000 | 25 | 75 | 215 | 401 |
| from origins | 14,997,542 | 3.6 | 17.9 | 33 | 139 |
| pairs | 14,999,647 | 3.7 | 21.9 | 39 | 199 |
| in one town | 12,748,432 | 3.7 | 18.2 | 33 | 168 |
| in a region | 1,800,347 | 3.9 | 20.6 | 36 | 199 |
| across the country | 450,868 | 12.9 | 44.5 | 65 | 186 |

A node was frozen at 200 s and its machine destroyed just after. That second had p99s of 1.4 s for freshness and 363 ms for acknowledgements. The worst five seconds came 42 s later, while its replicas were rebuilt. Another node joined at 400 s, and had its share by the end.
Of 1,658 answers checked against Dijkstra, 30 crossed the country. Checking took 9.5 minutes on one machine.

## The first cluster, and its collapse

On f0959487, 80 machines loaded the graph in 571 s. At 40,000 updates and only 5,000 lookups a second, a run came every 2.7 s and freshness p99 was 8 s;
[the chain of top cells](the-chain-of-top-cells.md) ended that. With 50,000 lookups, sent by one driver to any service, it held for 10 s and then served a tenth.

Sixteen services on 50 million edges, four to a machine, showed the same. Each row is one run, cut short 10 or 15 s after its warm-up.

| Services | Driver | Requests open | Connections to a service |
|---|---|--:|--:|
| old | old | 92,000 to 210,000 | 1,235 |
| old, with a cache too small for all ids | old | 334,000 to 377,000 | 1,235 |
| the same | **new** | 800 to 1,100 | 216 to 347 |
| new | new | 1,100 to 1,200 | 173 |

**The driver was the cause.** It opened a connection for every request that found none free, up to 300 for each thread and service. With sixteen services a short stall
meant 19,000 TLS handshakes, on the threads that also send and read. It now opens one every 10 ms on each thread. A request that waits meanwhile still counts from when it was due.

The first guesses were the forwarding of fifteen lookups in sixteen, and foreign ids pushing a region's cells out of its cache. The third row has both, and held.
Whether they added to the collapse at full size is not known, since lookups were not sent to any service at that size again.

## The second cluster: services ran out of memory

With a fast top, runs came four to six times a second, and each replaces every wide row that a service holds. That is about a gigabyte a second. Some 35 s into the warm-up,
young collections went from 50 ms to over a second, as the heap grew into memory that had never been touched. Then services died.

- A service that falls behind skips runs. One that asked it at a skipped run was declined, and fetched its wide cells from the cluster instead.
- While that lookup waited, it held its view, and so the rows that all later runs had replaced. Some seconds of that fill 24 GB.

These two were found by reading, from the counts of runs that were not shared. Three changes went in together, so their shares are unknown:
such a lookup begins again at a later run; old views may keep a third as much as the cache; and a large service touches its heap before it is warm, at first by a flag of the JVM.
The same nodes then held both rates for 100 s, with p99s of 1.42 s, 93 ms, and 19.7 and 25.9 ms for lookups.

The third change had a fault of its own, which the last run showed in its warm-up. The blocks that touch the heap took so long that they grew old, and stayed. Four services reached
91 to 100% of their heap, and refused 3,000 lookups. Those blocks are now collected. That fix has not been run at this size.

## Why pairs miss

Three pairs in a hundred cross the country, with a median of 13 ms. And lookups in one town, whose search takes well under a millisecond, have a p99 of 18 ms themselves.

A service's machine, in the second cluster, of 8 cores:

| Cores | For |
|--:|---|
| 1.0 | following runs, 90% of it patching rows: half encoding each twice, a quarter comparing, a sixth decoding |
| 0.5 | one HTTP thread, for 3,200 lookups a second |
| 0.3 | far lookups and errands, some hundred a second |
| 0.3 | young collections |
| 1.0 | outside the JVM, mostly the tunnel between the machines |

| Tried | Result |
|---|---|
| Sweeping a wide cell's first group in vectors. It is the whole cell, and had taken the plain loop: 72% of a far lookup's samples. | Kept. The cross-country median went from 14.7 to 12.9 ms, but on other machines. |
| Confining the threads that patch rows to three cores | No change: each second's p99 stayed at 16 to 31 ms. |
| Lowering their priority, and the collector's | No change. |
| At least three HTTP threads | No gain shown, at 50 million edges. |

So it is not a lack of cores. Nor is it one slow machine: the sixteen services' p99s were 17 to 26 ms. The guess that is left is that each run's patches, which arrive all at once,
hold up the lookups' packets in the tunnel. That was not tested. At 200 million edges, whose top is about a tenth as large, towns had 17 ms, so the machines themselves may set most of it.

Next to try: ask for a far start's labels while the other end climbs, and patch large rows without encoding them.

## Checking

A search across the country takes minutes, and each far answer needed its own. Now one search from a vertex checks all the trips to it in one run, and the driver asks for those in five volleys.
It leaves out the farthest, so that no search passes 400 million vertices. An answer of "unreachable" is first tried from its start, since from the end it takes the whole graph.
Runs are short, so a volley gives few answers: six each here, against fourteen at 150 million edges.

## Loading

| Seconds, for the first loader | First cluster | Second | Last |
|---|--:|--:|--:|
| surveying the graph | 41 | 48 | 49 |
| the cuts above its regions, which every loader repeats | 212 | 135 | 140 |
| its own cells | 75 | 75 | 90 |
| waiting for the slowest part, building the top, and the ids | 210 | 155 | 75 |
| trial traffic | 30 | 23 | 23 |
| in all | 571 | 439 | 378 |

A service then takes 55 s to fill its cache, and 40 more to prepare its heap and rehearse.

## Smaller graphs

| One run of 60 s each, with TLS | 50 million edges | 200 million |
|---|---|---|
| Nodes of 4 cores | 3 | 8, with 32 partitions in tiers |
| Four services, on machines of 6 cores | heaps of 2 GB | heaps of 10 GB |
| Updates and lookups a second | 20,000 and 25,000, to any service | 40,000 and 50,000, by region |
| p99: freshness and acknowledgements, ms | 203, 62 | 672, 88 |
| p99: origins and pairs, ms | 16.8, 17.5 | 16.8, 19.1 |
| Answers checked, and wrong | 1,720, 0 | 1,686, 0 |

[regional-services.md](regional-services.md) has the runs at 50 million that missed.
