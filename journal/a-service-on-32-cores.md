# A service on 32 cores

## The problem

The goal was 130,000 updates and 162,500 lookups a second on one machine of 32 cores, and then 200,000. At 130,000 lookups queued for seconds.
At 40,000 a service took 9 to 10 cores in some minutes and 5 in others. We suspected discarded code, spinning, or too few threads.
Nobody had profiled it on that machine; [the entry before this one](lookups-near-the-roofline.md) had only machines of 8 cores.

**The outcome:** a service takes 4.7 to 5.3 cores at 40,000 from its first minute, where 3.5 was the aim. At 130,000 it keeps up, but lookups' p99 is 63 ms.
**130,000 and 200,000 are still missed.** The highest rate that kept every limit on delay was 80,000.

Unless said, figures are from an otherwise idle AMD EPYC virtual machine of 32 cores with three nodes, one service and the driver, on 50 million edges.
Each is **one run** of 10 to 25 s, on a fresh seed, with `--checks 0`. Threads' times and waits came from `/proc`, and profiles from async-profiler.
Answers were checked in other runs: 24 on that machine, and about 270 on machines of 8 cores. All were exact.

## The collector

All three guesses were wrong. About 1% of the samples were in code that was not fully compiled. But ZGC ran **35 young collections a second**, with old ones back to back.

`Heap` held the heap down with a soft limit. A mirror allocates a whole run's rows at once, so ZGC always foresaw that it would reach the limit. Collections
so close together made every row old within half a second, which left still less room. Each also makes the readers repair every reference and
every compiled method that they come to.

| At 40,000 updates a second | The service's cores | Collector | HTTP threads |
|---|--:|--:|--:|
| a soft limit (three windows) | 10.4, 10.0, 10.0 | 4.1 to 4.3 | 5.2 to 5.4 |
| **a timer**, with the next section's first step | 5.3, 4.7 | 1.0, 0.6 | 4.0, 3.6 |

Now a timer starts a young collection every half second, and `Heap` starts an old one when that generation has outgrown the cache by 512 MB.
On machines of 8 cores ZGC has two threads and did not fall into that state, which is why it was missed.

| Also tried | Result |
|---|---|
| The timer, with ZGC's own rules left on as a guard | It turned every third collection into an old one, even when idle. |
| No collection while the cache fills | The heap kept its peak: 5.1 to 7.8 GB resident before the first request. With one for each 256 MB, 4.9. |
| Making rows old after 3 or 4 collections, not 14 (8 cores) | The same or more processor time, and three or four times the old collections. |
| A quarter of a second, and denser pages (8 cores) | 150 MB less, for 43% more collector time. |
| Three collector threads, not eight | No clear difference. |
| Moving new parts of the heap onto huge pages under load (477713b6) | No gain seen, and seconds with a p99 of 136 to 334 ms. Removed. |
| ZGC's own rules for small heaps (3fb1ebe3) | In 200 MB the timer let allocation stall 1,500 times in 20 s, with a p99 of 33 ms on 2.3 cores. The rules gave 520, 74 ms and 3.6 cores. Removed. |

## Finding rows

A lookup reads about eight cells. For each it went from a hash slot to the key's rows, to the record, to its part, to an array: five waits for memory in a row, twice.
A mirror now keeps a `Digest` for a key, in a table by number, and drops it before it publishes a view in which one of its rows has changed.
Meridian's has direct references to a cell's arrays. It copies none, so it costs some 25 MB.

One thread on a real mirror, with the main job's mix and paths, on a machine of 8 cores. The variants ran side by side, and their 400,000 or more answers had the same checksum.

| | Before, µs | After |
|---|--:|--:|
| cells by number | 44.7 | 36.7, 36.9, 33.0 |
| then the next cell's fetched early, and pages of ids by number | 33.6, 33.2, 30.7, 32.7 | 24.6, 30.2, 29.6, 30.7 |

In services that shared one load, the second step and cheaper reply headers together gave 0 to 2%, within the noise.
Touching all of a small cell at once, Netty's pooled allocator and compact object headers gave nothing.
A lookup that is asked twice takes 10.4 to 11.2 µs the second time.

## Who gets the cores

With the collector mended, 130,000 used 27 cores and no more. **That machine's kernel packs threads onto fewer cores**, and left 4.4 or more idle in
every run with a quiet host and no pinning, even when 20 threads on average were waiting for one. So the machine has about 27.

Linux also shares cores among sessions. Each node of a local cluster has its own, and the service and the driver had one between them. In each run the
nodes' 33 workers wake together, and are then entitled to three quarters of the machine.

| At 130,000, p99 in ms | Lookups | The driver's own delay | Acknowledgements | Freshness |
|---|--:|--:|--:|--:|
| service and driver in one session | 416 | 37 | 211 | 803 |
| **each in its own**, as `scripts/main-job.sh` now has it | 63 | 24 | 117 | 532 |
| and the nodes' sessions at nice 8 | 27, 35 | 12, 13 | 129, 135 | 635, 582 |
| nodes, service and driver pinned to 11, 15 and 6 cores | 135, 142, 285, 250 | 26 to 31 | 139 to 216 | 582 to 700 |

A local cluster could lower its own weight so. It does not: 130,000 would still miss two limits, and the nodes would lose to any other busy program.

A service now has threads for three quarters of the cores, not half, since half was the limit on a machine of its own. The driver gives each thread past the
fourth 25,000 lookups a second and parses no reply. With that many for every thread it took 5.1 cores for 5.9 at 200,000 lookups a second.

## Where it stands

These are from two runs with a quiet host, shortly before the last changes to the heap. Delays are in milliseconds, and bold ones miss the main job's limit.

| Updates a second | Freshness p99 | Acknowledgement p99 | Lookup p99 | p99.9 | Cores: nodes, service, driver |
|--:|--:|--:|--:|--:|---|
| 40,000 | 129 | 32 | 5.6 | 8.1 | 5.6, 4.7, 1.9 |
| 80,000 | 324 | 85 | 12 | 55 | 7.7, 8.9, 4.4 |
| 100,000 | 293 | 65 | **30** | 52 | 8.3, 10.4, 4.3 |
| 130,000 | 532 | **117** | **63** | 90 | 8.4, 12.4, 5.1 |

The one run of the last version, 16414661, had a host that took 2 to 15 of the 32 cores, and every rate missed the limit on lookups, 40,000 included.
It shows that a service listens after 10 to 13 s on such a host (9.5 to 10.5 on a quiet one, with a second more of rehearsal), and holds 5.8 to 6.3 GB at 40,000.
With three nodes that is 16 to 17 GB, against an aim of 15.

**The tail at 40,000** came in the seconds after a load began. In the runs with the longest stalls the heap was growing into pages that nothing had touched, so a service now touches
1.9 GB beyond its cache, not 1. We have no quiet run that shows the gain. The first real requests also discard compiled code, mostly in Netty's allocator and at the first changed row.

**Past its capacity** a service goes on serving: in that last run, 89,000 to 99,000 lookups a second when offered 162,500, and 77,000 to 101,000 when offered 250,000.
It refuses few. The driver's connections are bounded and carry one request each, so the queue is in the driver, where the service cannot see it. A refusal
would cost about half a lookup.

| Other loads | Result |
|---|---|
| 100 lookups to a request, at 40,000 (the host took 2 cores) | The service took 3.5 cores and the driver 0.9. The p99 was 25 ms, with the wait for a batch to fill. |
| 100 new edges a second for five minutes, one in a hundred long and fast; one node, 10,000 updates and 12,500 lookups on 8 cores | Each minute's p99: lookups 6.9 to 7.6 ms (6.2 before), acknowledgements 32 to 47, freshness 123 to 168. No answer was checked. |
| Shuffled ids; 10 million edges and 25,000 lookups on 8 cores | 2.9 cores for 2.8. |
| One second at five times the updates, twice (the host took 6 cores) | The worst second's lookups had a p99 of 261 and 86 ms. |
| New York, `Survey` on 8 cores | 16.5 µs a lookup, against an aim of 10. `Survey` has no mirror, so it gains nothing from digests. |

**The loader's trial traffic stays.** Three nodes on one machine of 8 cores took 20,000 updates a second for 10 s straight after a load of 10 million edges.
Freshness p99 was 514 and 508 ms with it, and 2,850 and 4,330 without. The JDK's ahead-of-time cache was not tried again.

## The breakdown

The HTTP threads take 67 µs a lookup at 130,000, on a full machine whose cores slow each other. The shares are of the last run, at 80,000.

| | Share | µs | Floor |
|---|--:|--:|--:|
| the kernel, of which two thirds is sending the reply | 32% | 21 | 8.5 |
| sweeps, with touching their arrays | 22% | 14 | 8 for the whole search |
| finding rows | 7% | 5 | 0 |
| the rest of the search | 8% | 5 | |
| paths | 7% | 5 | 2 |
| Netty, routing, JSON and waking | 21% | 14 | 2 |
| taking traffic in | 3% | 2 | |
| **a lookup** | | **67** | **20** |

Beside them the collector takes 0.7 to 1 core, and the mirror 0.5. The search is three times its floor, and Netty's line seven times. Netty's could go only with a
parser of our own, and the search's with local numbers of 16 bits. The driver spends another 30 µs on a lookup, half of it in the kernel.
So 200,000 would need some 19 cores for the service, 7 for the driver and 10 for the nodes.

A service with a heap of 96 MB and a cache of 35 ran out of memory under 2,500 lookups a second, before these changes and after.
