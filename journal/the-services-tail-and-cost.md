# The service's tail and cost

## The problem

The main job was to reach 200,000 updates and 250,000 lookups a second on 32 cores, with lookups' p99 under 20 ms. At 40,000 the service was to take about 3 cores, with a p99.9 under 10 ms.
It took 4.9. [A service on 32 cores](a-service-on-32-cores.md) is the entry before this one, and [A cheaper driver](a-cheaper-driver.md) changed the measuring tool.

## Where a lookup goes

This profile is of 25,000 lookups and 20,000 updates a second, on 20 million edges and seven cores of a busy machine, before the changes below.

| On the HTTP threads | µs a lookup | Floor |
|---|--:|--:|
| the search, which mostly waits for memory | 19.5 | 16 |
| paths | 4.2 | 4 |
| the kernel: sending 7, waking and polling 3.5, reading 2 | 13.4 | 9 |
| Netty and routing; parsing the headers is 1.0 | 11.7 | 3 |
| taking traffic in | 2.0 | 2 |
| **all** | **51** | **34** |

Nearly every line is a miss in the processor's caches, in the kernel and in Netty too. One lookup that is asked again and again costs 28 µs, and one from a vertex to itself 17.

## Each change alone

Two services shared one load on those cores, so that the machine's noise fell on both. Each figure is from one window of 12 s.

| Change | Before | After |
|---|---|---|
| Young collections every 3 s and not twice a second, at 18,000 lookups each | collector 0.25 cores, HTTP threads 1.33 | 0.06, 1.29 |
| A busy thread naps between rounds (`BatchingSelect`), with two threads | 1.09 cores, 4,500 switches a second | 1.06, 2,900 |
| The same with four threads, which are then seldom busy enough to nap | 1.24 | 1.23 |
| Repeated headers are parsed once, and the reply's head is ready, at 25,000 each | 1.53, 1.59 | 1.47, 1.54 |
| Those two, one read buffer for a thread, and naps from three sockets on | 1.56, 1.58 | 1.47, 1.51 |
| Finding a CSV body's separator without exceptions | 16% of the samples of taking traffic in | not timed alone |

The launcher takes 2 s, and only for a heap of 15 GB or more. ZGC has no call that starts a young collection, and its own rules turn too many into old ones, so the timer cannot follow the load.
The longer wait needs more heap. Pages that the heap gains later are small and untouched, so a service now touches what its cores could allocate in that time.

**The nap** must not slow a client that waits for each reply. So it follows only a round of three sockets or more, and is no longer than the work before it. With `wrk` and a
threshold of four, one connection made 10,200 requests a second without it and 9,900 with it. From 8 to 64 connections the noise, of a third, hid any difference.

**The shortcut for headers** gains little, and a random test holds it equal to Netty's decoder. These are µs of the service's time for a trivial lookup with four headers, in three runs of 2 s:

| | The same headers | One header changes in each request |
|---|---|---|
| before | 17.5, 18.0, 17.0 | 19.5, 16.9, 18.3 |
| after | 18.1, 15.7, 16.9 | 23.9 while it was compiled, 17.8, 17.7 |

**A crowded mirror** dropped unread rows that changed once it was three quarters full, although all fitted. Now it does so only after it has had to evict. With under half in use, it also
marks a digest's rows as read every 30 s and not every second. That was not timed alone.

## Not built

| Idea | Why not |
|---|---|
| Patching mirrored arrays directly | Both encodings of a patched row take 0.05 cores at 80,000 updates a second. The new arrays must be allocated either way. |
| Pinning threads | It shortens the tail only while the pinned cores have room, and at 200,000 the machine has none. |
| Flat cells in 16 bits | The estimate is 3 µs, for a second copy of every shape. |

## On 32 cores

Three nodes, one service and the driver shared a quiet machine, with 50 million edges. Delays are milliseconds.

The first comparison had 18 partitions with doors, a pace of 400 ms, and windows of 10 s on the same processes. It checked no answer. "New" is the collections, the heap and the naps, without the changes to HTTP and the driver's second round.
Its later windows tried several thresholds for naps and gathering, 1 s between collections, and five cores for each node. At 200,000 none of those made a difference that showed.

| Updates a second | Service | Freshness p99 | Acknowledgement p99 | Pair lookups' p99 | p99.9 | Nodes' cores | Service's | Driver's |
|---|---|---|---|---|---|---|---|---|
| 40,000, first window | old | 598 to 639 | 33, 37, 196 | 4.5, 6.5, 146 | 9.7, 45, 220 | 4.2 to 4.3 | 4.8 to 4.9 | 1.6 to 1.7 |
| | new | 590 to 610 | 33 to 37 | 6.0, 7.8, 8.9 | 39, 46, 44 | 4.2 to 4.5 | 4.0 to 4.1 | 1.4 to 1.6 |
| 40,000, warm, threads 60% busy, no naps | new | 553 | 27, 30 | 6.6, 3.9 | 38, 8.5 | 2.3 | 3.4, 3.7 | 1.4, 1.5 |
| 40,000, warm, 75% busy, naps | new | 582, 561 | 34, 32 | 5.9, 5.7 | 10.1, 10.8 | 2.8, 2.6 | 3.3, 3.5 | 1.2 |
| 200,000, first window | old | 1,712 to 2,196 | 348 to 746 | 3,392, 4,047, and failures | | 7.2 to 8.5 | 14.4 to 15.3 | 5.8 to 6.3 |
| | new | 1,597 to 1,753 | 408 to 537 | 2,441 to 3,457 | | 7.7 to 8.1 | 15.0 to 15.5 | 5.6 to 5.8 |
| 200,000, eight later windows | new | 1,024 to 1,327 | 120 to 208 | 126 to 2,048 | | 6.3 to 7.0 | 16.5 to 17.2 | 6.2 to 6.4 |

We had expected a tail from collections, with cores to spare. Instead **the machine was full**, with one to three cores idle, and a lookup took 63 µs. Only cheaper lookups could help, which led to the other changes.

The second comparison had all the changes and default settings: 12 partitions with doors, and a pace of 250 ms. Each row is one run on new processes, of 18 s after 20 s of warm-up.
Twelve answers were checked in each, and all were exact. Bold figures miss.

| Updates a second | Freshness p99 | Acknowledgement p99 | Pair lookups' p99 | p99.9 | Cores: nodes, service, driver | Idle cores |
|---|--:|--:|--:|--:|---|--:|
| 40,000 | 430 | 30 | 5.1 | 8.9 | **3.5, 3.6**, 1.2 | 24 |
| 130,000 | 664 | 67 | 11 | 25 | 7.1, 12.2, 4.3 | 8 |
| 160,000 | 741 | 78 | **40** | 70 | 7.3, 13.8, 4.7 | 6 |
| 200,000 | **2,327** | **610** | **2,671** | 2,736 | 7.7, 16.1, 5.8 | 2 |
| 200,000, profiled in its warm-up | **1,671** | **299** | **913** | 954 | 7.4, 17.0, 5.8 | 1 |
| 200,000, on 16 HTTP threads and not 24 | **1,294** | **151** | **4,325** | failures | 7.8, 15.1, 6.0 | 3 |

## What stops the targets

**130,000 passes, and 200,000 is missed.** The tail passes 20 ms once fewer than about eight cores are idle. At 160,000 the HTTP threads ran for 12.6 cores' time and waited for 6.6,
although six cores were idle. So 200,000 must fit in about 24 cores, and it takes 30 or more.

Of the service's samples near that rate, 46% were the search with its paths, and 24% the kernel's sockets. Taking traffic in, the client and the mirror had 6% together. The collector took 0.7 cores.
So the changes to HTTP, of about 5%, hardly show here. Six cores would need a search that reads half as much memory, and the driver on another machine. Neither was tried.

**At 40,000 the tail meets its target, and the cores do not:** 7.1 against 5.5. In the first comparison, nodes that had run for two minutes took 2.3 to 2.8 cores, and the sum was 5.7 to 6.1.
