# Lookups near the roofline

## The problem

In 0.2.0 a lookup cost the service 93 µs, against a floor near 20. The service held 10 GB for an index of 2.6, needed 20 to 45 s to
start, and had some seconds in every minute with a p99 above 20 ms. [the-cost-of-a-lookup.md](the-cost-of-a-lookup.md) is the entry before this one, and
[a-service-on-32-cores.md](a-service-on-32-cores.md) the one after, which replaces its way of collecting garbage.

**The outcome:** the search takes about 30% less time, and the service holds 5.2 to 5.6 GB and listens after 9 to 15 s. A lookup is still
well over three times its floor.

All figures are from virtual machines of 8 cores (AMD EPYC, AVX-512) that also ran one node and the driver, with 50 million edges unless
said. Their hosts were busy: the same code varied by two times from one minute to the next, and alternating runs showed nothing under
15%. Two methods did work. Variants of the search took turns of 5,000 lookups in one process, and variants of the service shared one load
(`bench --url A,B`), whose threads' time was read from `/proc`. Trust the ratios.

## The search

One thread on a real mirror, with the main job's mix and paths. Each row adds to the one above. µs a lookup, in three runs:

| | | | | |
|---|--:|--:|--:|---|
| as it was, but for the mirror's table | 37.9 | 37.6 | 58.1 | |
| follow the chain of first heads, and do not scan | 39.6 | 37.4 | 57.3 | Not kept. |
| touch a cell's lines before sweeping it | 35.0 | 31.6 | 52.7 | `Touch` |
| keep an origin's climb for its run | 31.8 | 29.4 | 51.2 | `KeptClimbs`; a third off an origin's lookup |
| vectors of longs | 28.5 | 28.9 | 44.3 | `VectorSweep`; across the country 150 became 95 |
| fetch both ends' three lowest cells in step | 27.6 | 26.5 | 38.2 | Not kept. |
| touch a leaf before unpacking through it | 25.7 | 24.7 | 40.0 | a path in town, 103 to 85 |

In a service, touching and vectors together took the HTTP threads from 1.33 cores to 1.16 (one run, side by side).

- **No flat copies.** They would have added 2 GB. The records' own arrays can be touched just as well, and labels stay longs, so there is
  one search for every size of time.
- **Fetching in step was the wrong guess.** We counted seven dependent misses from a cell's name to its numbers, and expected 8 µs from
  overlapping them. It gave 1 to 2, and 6 on a very busy host, for a table of parents and a second way into the mirror.
- Touching only the rows on the chain was 1 to 2 µs slower than touching all. Limits of 1,024 to 16,384 ints, and shortest vector rows of 6 to 24, made no difference.
- The mirror's own open table (`RowsByKey`) saves two misses a read. Its gain was within the noise of separate processes.
- A lookup that is asked twice takes 11.5 µs the second time, and 39 the first. So memory is still two thirds of the search.

On New York, `Survey -Dlookups=300000` took 19 to 30 µs before. It takes 11 to 22 with `--add-modules jdk.incubator.vector`; in seven pairs of runs, a
third less at the median.

## Threads

Busy connections gather on as few threads as stay under 60% busy (`Crew`). Two services with 16 threads each and 18,000 lookups a second
each, on 3 million edges: 1.44, 1.56 and 1.50 cores with it, against 1.55, 1.74 and 1.53. That is 6%, where a trivial handler had
promised a quarter. A fixed small count was no choice, as the top load needs nearly all threads.

With `bench --batch 100`, 30,000 lookups a second took 2.1 cores of the service's request threads and 0.4 of the driver, against 2.9 and 1.3 one
to a request (one run each). Waiting for its batch to fill adds about 5 ms to a lookup.

## Memory, and the collector

A changed row was held as bytes and as a record. Now the record is encoded again when a patch comes, which took the live heap from 3.4 GB or more to 2.9.
But with less room for garbage, old collections ran back to back. With collections on a timer we saw why: a young one freed only
a quarter of what had been allocated.

**Each of the mirror's views points to the next, and holds the rows that the next replaced.** Once one view is in the old generation it
keeps all later ones, dead or not, and they grow old in turn. So every replaced row was promoted. Cores for the collector at 30,000 updates a second and 1 GB of room:

| | Young | Old |
|---|--:|--:|
| as it was | 0.29 | 0.76 |
| the mirror cuts the link 200 ms after a view is replaced (`OldViews`) | 0.15 | 0.15 |
| `ZTenuringThreshold=14` alone | 0.23 | 0.09 |
| **both** | 0.21 | 0.10 |
| both, with 0.6 GB of room (5.1 GB resident, for 5.2) | 0.33 | 0.29 |
| both, with 1.5 GB (5.7) | 0.17 | 0.05 |

The flag alone looked as good, so 9dd19f4f took the code out again. Then two of three services fell into a state that feeds itself: nothing
dies young, so young collections come every 60 ms, so a view is old within a second. They spent 1.6 cores collecting and held 7 GB. The
code is back, and no run with it has done so. The room now also grows with the rate of garbage.

Generational Shenandoah fell seconds behind at a load that ZGC nearly held. G1 saved no time in the HTTP threads.

## Two old switches

| | With | Without | |
|---|---|---|---|
| `HugePages`: cores for HTTP threads, side by side | 1.26, 1.30, 1.24 | 1.39, 1.41, 1.37 | Kept: 9%, for 1 to 4 s of the start. |
| two `dontinline` flags: the first second's p99, ms | 158, 376, 135, 114, 340, 74 | 92, 85, 143, 188 | Removed in b4a062e4. |

## The tail

We found two causes, and cannot say that they are all.

- **Old collections,** which came far too often, as above. They take a core for 2 s each.
- **Waiting for a core while others are idle.** The driver's threads waited in the run queue as long as they ran, and the service's half as
  long, with 2 of 8 cores idle. Asking the scheduler for slices of 0.1 or 0.5 ms (`sched_setattr`) changed nothing. Here the driver's own delay
  was a third to a half of every p99, so these machines cannot show a p99.9 of 15 ms.

**New edges.** 800 long fast ones in 35 s opened no cell, and the worst second's p99 was 32 ms. 100 short and 2 long a second, with a burst, gave 23.
At about 1,200 a cell opened, and two seconds had 411 and 321 ms. **That is not mended.** The JVM's log shows the searches being discarded, and all
their callers up to the handler. We had the rehearsal search a small grid with open cells (adce4b31). The callers were discarded all the same, and the second of
the opening had 518 and 794 ms with it against 141 and 311 without, on 10 million edges; under a heavier load, 158 and 880 against 305 and 340. It is gone again.
The first batch of 16 to 40 long edges also costs one second of 50 to 220 ms, in which the machine is often out of idle cores. Some thousands overload the service.

## The start

| | Listens after | p99 under full load at once |
|---|--:|---|
| before | 20 s, its limit; warm after 19 to 41 | |
| less heap to touch, and rehearsing after the cache is full | 14.8 | 118 ms in the first second |
| rehearsing only while it fills, on one subtree | 9.7, 12.7 | 300 ms and 2 s, for several seconds |
| **while it fills, and 4 s more on the whole map** | 9.3 to 15 | 85 to 190 ms in the first second, on 10 million edges |
| no rehearsal | 9.3, 15.4 | 1 to 3 s, for 6 s or more |
| no rehearsal, and the JDK's ahead-of-time cache from a run under load | 14.5 | 1.6 s, for 10 s |

The cache holds profiles and classes but no compiled code, and compiling is what takes the time.

## Connections over TLS

A service and a node on one machine and the driver on another, with 3 million edges and 6,250 lookups a second (`bench --flood-at 20`):

| | p99 of the established connections |
|---|---|
| each second while 10,000 new ones are served, which takes 7 to 12 s (five runs) | 8 to 43 ms |
| the second in which all 10,000 hang up at once | 130 to 270 ms; **not mended** |

The driver took 2 to 4 s to open them, not one, and in two runs 3 and 7 were not served. On the service's own machine its handshakes took every core and made the
driver itself seconds late, so they now get a quarter of the cores.

A service that was killed under 16,000 updates and 20,000 lookups a second listened again after 8 s. It refused some of the backlog, and 8 s later its p99
was as before, with every checked answer exact.

## What is left

The HTTP threads took 77 to 110 µs a lookup on these machines, with the traffic that they also take in; we have no figure from a quiet one. Their shares
at 15,000 lookups and 10,000 updates a second, by `perf`:

| | Share | Floor, µs |
|---|--:|--:|
| sweeps and search | 29% | 8 |
| the kernel | 28% | 8.5 |
| finding rows in the mirror | 15% | 0 |
| Netty, routing and JSON | 16% | 2 |
| paths | 5% | 2 |
| the collector's barriers, and the rest | 7% | 0 |

At 40,000 updates a second the mirror took another 0.33 cores and the collector 0.5, with 5.4 GB resident.
Each row read is still about 400 ns, and only a table of cells by number with direct references to their arrays would cut that. Shapes are
32-bit numbers in the heap, 1.2 GB of the 2.9.
