# The cost of a lookup

## The problem

In 0.1.0 lookups set the main job's ceiling. Each cost the service about 110 µs, the first second of a load had a p99 of 47 to
116 ms, and the service held 13.8 GB for an index of 2.7. A grid and a graph with far-reaching hubs missed limits.

**The outcome:** the service's memory fell by a quarter to two fifths, and the grid's tail at 5,000 updates a second by half. Its
processor time on an idle machine did not fall, and the first second is still the worst. The runs are in
[figures-of-0.3.0.md](figures-of-0.3.0.md#other-graphs).

## Where the time goes

A lookup reads some twenty rows, and each read is a chain of cache misses: the map's slot, its node, the rows, the record, and
then a dozen small arrays. Shares of the service's time in profiles at 40,000 updates a second, on a busy machine:

| | 0.1.0, 10 million edges | Now, 50 million |
|---|--:|--:|
| sweeping cells, and the rest of the search | 34% | 35% |
| finding rows in the mirror | 21% | 17% |
| the kernel | 17% | 15% |
| the collector | 7% | 12% |

Nothing is handed from thread to thread, and JSON does not show. Of 1,460 MB allocated a second, 710 were the searches' labels
and 350 were copies of changed rows: one to patch the bytes, and one to decode them.

## What was built

Three services shared one load, so that all met the same noise: 10 million edges, 20,000 lookups a second each.

| µs a lookup | HTTP threads | Collector | All |
|---|--:|--:|--:|
| 0.1.0 | 89 | 22 | 128 |
| labels reused, rows patched in place and decoded off the HTTP threads | 79 | 13 | 112 |
| also huge pages | 76 | 12 | 105 |

**Huge pages under ZGC.** Earlier entries say that ZGC cannot have them on a stock Linux, because its heap is shared memory. That
holds for the JVM's flag. Since 6.1, `madvise(MADV_COLLAPSE)` grants them for a given range, and the ranges are in
`/proc/self/maps`. Two dependent random reads in 2 GB took 300 ns for 520. We expected a like gain in lookups and got 4%.
Only the heap at the end of warming is moved. It is untried for nodes, whose G1 pauses set the acknowledgements' p99.

**That gain of 18% did not show on an idle machine:** 5.3 to 5.9 cores against 5.4 to 6.3. The smaller heap collects more often,
which takes some of it back. Our guess for the rest is that nearly every request there wakes a sleeping thread with cold caches.
With 8 threads on a saturated machine, where requests come in batches, the HTTP threads took 55 µs.

## Memory

The heap had no soft limit while the cache filled, and ZGC keeps what it has once taken. Now the limit follows the cache from the
start. With less garbage, the room above the cache is 2 GB for 4. At 50 million edges:

| Soft limit | Resident at the start, and later | The collector's share | |
|---|---|--:|---|
| 0.1.0: 1.25 × the cache + up to 4 GB | 12.6 GB; 13.8 after 10 min | not profiled | |
| 1.25 × the cache + 2 GB (7eb0b16) | 8.7; 9.4 after 90 s | 20% | Old collections ran nearly back to back. |
| **1.5 × the cache + 2 GB** | 9.4; 10.3 after 5 min | 12% | |

A cache of 2.5 GB takes 3.0 of heap as records, which is why 1.25 was too little. The last run was on an overloaded machine, where
the service fell up to 8 s behind and then recovered; it had no allocation stall.

## The first second

The JVM's log showed it discarding the compiled searches as the first real load came. One cause was an origin's MD5, inlined with
the JDK's list of providers, which the first keyed write then used for another digest. The rehearsal had also never shown a reply that comes
later, or many open connections. With those mended the searches survive. **The first second was no better for it:** 54 to 105 ms in three
idle runs.

Each thread's own figures, every 100 ms, then showed that the HTTP threads used no more time than usual but waited for a core twice as
long as they ran. Compiler threads, which the JVM starts on demand, were the likely crowd, in the driver as well as the service. The
first second's p99 for lookups, in ms, on 16 cores of a shared machine with 1 million edges and 25,000 or 37,500 lookups a second:

| Service | Driver | Runs |
|---|---|---|
| default | default | 86, 46 |
| default, each thread pinned to a core | the same | 42 |
| default | never discards code | 52 |
| default | two compiler threads, never discards code | 46 |
| default | no optimizing compiler | 5.7 |
| two compiler threads | two | 15, 51 |
| three | two | 5.9, 53 |
| **three** | **two, never discards code** | 6.0, 9.1 |

The driver also read its counters for the first time just as the load began, loading 135 classes; it now practises that too.

On the idle machine with 10 million edges the gain was smaller: 20 to 52 ms. **The driver's part may be all of it,** since 0.1.0
under today's driver had 29 to 54. So 0.1.0's miss of 41 ms with two hubs was at least partly the driver's. `MaxInlineLevel=4`, to make what is
discarded smaller, gave 60 to 89 ms against 54 to 105, and was dropped. Still cold in that second are the client's writes and the
mirror's steps, which a rehearsal that saves nothing cannot reach.

## Grids

About half of the service's time on a grid is the search of open cells, at 2 to 20 ms for the longest tenth of lookups. On an event loop each
held up every other connection of its thread. Now a search that passes a quarter of a millisecond starts again in a pool. At 5,000 updates a second
the p99 is 14 to 15 ms for lookups from origins, where 0.1.0 had 47, and 23 to 27 for pairs, where it had 49. Nodes changed between
those commits too, and at 2,500 pairs gained nothing. The price is the repeated start: the service took 7.5 to 7.8 cores for 6.2.

Two thirds of a grid's task time is adding rows of a dense block, at 0.135 ns an entry. What failed:

| Tried | Result |
|---|---|
| Copy each row to its own `int[]`, and add four at a time as unsigned ints: twice the lanes | 324 µs an update against 301, and 21.8 against 20.9 on roads. Not kept. |
| The same loop alone | 0.06 ns an entry on rows of 700, but 0.19 on rows of 128. The compiler's scalar loops before and after the vector one cost about 100 ns a call. |
| The same with vectors of 32 bytes | 0.10 on rows of 128. It is a flag for the whole node, so it was not tried there. |
| A loop for one row in the search of open cells, which adds its row twice | Within the noise; the rows come from memory. |

**What the grid would need.** A write waits for the task that its partition is running, and the longest take 35 to 70 ms, which fits
acknowledgements of about 120 ms at 2,500 and 5,000 updates alike. Those tasks would have to be split, or use the Vector API. Opening those cells instead
would also open the top of a country. Pair lookups need a search that is directed at its goal. Landmarks would do it, but weights can fall, so their
times would have to be found again for each run: by estimate 80 ms of one core. The same holds for the 2.7 ms across 200 million edges, which was not measured again.

## Not built

| | Why not |
|---|---|
| One flat array for each cell | Every reader of `Shape` and `Weights` would change. It attacks the same misses as huge pages, whose gain was small. |
| A table of our own in the mirror | It saves one miss of four, in 17% of the time. |
