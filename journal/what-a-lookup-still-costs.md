# What a lookup still costs

## The problem

Lookups are two thirds of the main job's processor time. The aim was to cut the servers' part of one from 52 µs to 35, and to make a fresh one cost at most a tenth more than `stale=ok`.

**Both are missed.** A lookup takes about 2 µs less. A fresh one takes a fifth to a third less of the service, and is still 1.4 to 2 times a stale one.

## Where the time goes

Two services shared the main job's lookups, 30,000 a second each, on 20 million edges and six reserved cores of a Xeon virtual machine. These are µs of their HTTP threads, split by async-profiler.
The machine has no hardware counters.

| | Before | After | Floor | What stands in the way |
|---|--:|--:|--:|---|
| Search | 25 | 25 | 10 | A pair follows 16,000 arcs in 210 rows, which is 1,000 cache lines that no other lookup has just read. |
| Paths | 6 | 7 | 3 | A path of 127 edges takes 110 µs, in 16 cells. No function has over 15% of that. |
| Kernel | 10 | 10 | 7 | It is TCP's own work. A write also delivers to the driver's socket. |
| HTTP and routing | 11.5 | 9 | 1 | The largest method that is left has 4% of it. |
| **All, in three windows** | 54.1, 53.7, 53.2 | 52.5, 51.4, 51.7 | 21 | |

## HTTP

A trial had answered one form of lookup straight from its bytes, round Netty's pipeline, and gained 7 µs. It had no TLS, limits or metrics, and would have been a second server. These changes are in the one path instead, and were timed only together.

| Change | Share of HTTP's time before |
|---|--:|
| A request with the last one's headers skips the decoder's buffers, and its headers are not judged again. Its token still is. | 10% |
| A short query without escapes is cut into pairs, and gets no map | 11% |
| The timers for stalled bodies and replies start only once one could stall. They made every write carry a promise. | 5% |

The first `Target` kept its path beside its text. With URLs of 128 KB that was two more copies for each waiting request than are charged, and `EveryRouteTest` ran a service out of heap.

**Cohorts gained nothing.** The flat profile suggested cold code: the kernel's read, the handler and the kernel's write might each push the others out of the first cache.
So a thread read all of a round's requests, then answered them, then sent them ("Judge repeated headers once, cut plain queries directly, and try reads in cohorts").

| µs, side by side | One at a time | In cohorts of up to 16 |
|---|---|---|
| Alone | 51.8, 52.2, 54.7 | 51.7, 52.8, 54.5 |
| With the changes above | 50.7, 49.9, 49.9 | 51.0, 49.9, 49.8 |

## The search, and the driver

[Five redesigns](what-a-search-waits-for.md) had failed before. Two more guesses were checked on one thread, in turns of 500 pairs, on a crowded machine.

| Guess | Found |
|---|---|
| Sweeps wait because only a group's first 512 times are touched ahead | Touching 8,192 took 33.7, 37.5 and 34.4 µs, against 30.1, 33.9 and 31.1. Touching none took 29.3, 33.3 and 30.5. So the lines' number counts, and not their order. |
| Paths waste their time in children that do not have the hop | 0.7 of a path's 17 tries fail. |

Over half of the arcs are followed before any route is known, and so cannot be cut by a bound. Reading fewer would take another index, such as one without the arcs that are no shortest routes, which every update would pay for.

The driver takes 15 µs, of which 55% is in system calls. Nothing else in it has over 2%. A trial without Netty had gained 1.5 µs and replaced no broken connection, so it was left alone.

## A second look

The lookup was profiled again, and three more guesses were tried. **It still costs about 51 µs, against a target of 35.**

| Guess | Found |
|---|---|
| Guess a bound on the time, and search again if it was too low | An oracle that knew each answer to within 1% made a pair take 22.5, 26.8 and 25.0 µs, for 23.4, 27.5 and 26.0. With a bound 30% too high it gained under 0.5. No guess can beat that, so none was built. |
| The service's code misses in the processor's table of pages | **Kept.** With its code on huge pages, one of two services under one load took 0.7 to 1.2 µs less of 55 to 59, in each of six windows. |
| Smaller objects: compact headers | 50.1, 53.2 and 51.7 µs, for 50.6, 52.4 and 51.7. |
| Shenandoah, whose references are half as wide, with both of those | 64.6, 62.1 and 61.3 µs, for 60.5, 59.0 and 59.6. |

Apart from the kernel, the search and traffic, an HTTP thread spends 23% of its time in well over a hundred methods, of which only one has over 0.7%.
Sweeps and their touches take 13 µs of a pair's 25, for 1,000 lines, so one core draws about 5 GB a second. Java has no instruction that fetches a line without waiting for it, so no computing hides those waits.
Landmarks in the top cells could skip most of their rows, for at most 3.5 µs a lookup by estimate. They would have to be worked out again for each run, and were not built.

### The tail

Three alternating runs had left it open whether the lookups' p99 had got worse since 0.6.0. **It had.** 4c10362a and 7e23dc73 took turns on 32 cores of an EPYC, at 160,000 updates and 200,000 lookups a second, and checked no answers.
A sampler read the scheduler's figures for the service's and the driver's threads 50 times a second. Stolen time decides a whole run's p99, so the runs are cut into windows of 2 s.

| | 0.6.0 | 7e23dc73 |
|---|---|---|
| Pair lookups' p99 in ms, for the whole run | 102, 11, 12 | 52, 50, 291 |
| Cores stolen, on average | 3.3, 0.0, 0.1 | 2.1, 0.8, 0.2 |
| Most windows with under half a core stolen | 5 to 12 ms | 15 to 40 ms |
| Windows with three to four cores stolen | 26 to 38, and one of 194 | 25 to 79 |
| Cores' worth of HTTP threads that wait for a core, in the calm runs | 4.3, 5.6 | 6.5, 6.8 |
| The service's pauses, in ms for each second | 1.6, 2.7 | 5.6, 4.2 |

The tail is waiting for cores, although about six are idle on average. While the slowest hundredth of lookups were under way, nine cores' worth of HTTP threads waited, in both builds, and the service's collectors were two to three times as busy as usual.
The pauses are probably long for the same reason, since each waits for the last thread to get a core. The sampler missed the nodes, so that their bursts are the difference is an inference: 22 threads now repair the leaves at once, where six did.

The newer build also changed a setting every 5 s. These are p99 in ms, from 8 s in each run. None stands out from the two rows that changed nothing.

| | First run | Second | Third |
|---|--:|--:|--:|
| Nothing | 82 | 34 | 34 |
| Nothing, again | 25 | 21 | 43 |
| Slices of 0.2 ms for the HTTP threads and the driver | 40 | 22 | 412 |
| The service's collectors, compilers and patching at a niceness of 8 | 70 | 18 | 30 |
| HTTP threads meant to be 50% busy, and not 70% | 34 | 68 | 46 |
| That, with the short slices | 22 | 68 | 26 |

The 412 is one stall of 4 s, of which 94% was spent in the driver. It is unexplained. The sampler and the driver's more frequent notes weighed on both builds.

## Fresh lookups

Each had its own deadline, its own place among the waiters, a task in the common pool and then a virtual thread, which made new scratch arrays for its search.

Now callers share a wait (`SharedWaits`). It begins once they have all come, so it covers what each has seen. While few wait, nobody is put off; otherwise they gather for a 32nd of the last wait, and 1 to 8 ms.
One question at a time would have been simpler, but a caller who just missed it would wait for two whole runs. The lookup then goes on on its HTTP thread, in its turn in the [line](a-line-of-lookups.md).

`wrk` kept the connections busy, against one node. Each cell has three runs of µs for a lookup, in the whole process.

| | Service before | After | Node before | After |
|---|---|---|---|---|
| No traffic, 256 connections: `stale=ok` | 39, 38, 41 | 38, 36, 39 | 0.4 | 0.3 |
| Fresh | 106, 104, 99 | 74, 70, 79 | 95, 98, 92 | 52, 60, 68 |
| 2,000 updates a second, 2,000 connections: `stale=ok` | 60, 53, 55 | 49, 50, 48 | 11, 10, 10 | 9, 9, 8 |
| Fresh | 103, 90, 90 | 74, 72, 69 | 57, 45, 42 | 40, 39, 38 |

**What was left is runs,** and [a later entry](fresh-without-a-run.md) ends the empty ones. The coordinator does not know whether another partition has acknowledged a write, so every question for a fresh version starts a run, even an empty one.
Steady fresh lookups so keep runs back to back, which took about one core of the node at any of these rates. Each run also discards the origins' climbs, and a waiting lookup's objects survive into a collection.

| Way on | Why not yet |
|---|---|
| Gather for as long as the pace | It would cost every fresh lookup up to a quarter of a second, and a client with few connections most of its rate. |
| Ask the first tier's partitions whether they have taken a write since the last run | It would end the empty runs, but not those under traffic. It is a new protocol. |

`serve --stale ok` sets the other default.

## Reads of a client that has closed its sending side

A hang-up that the server found over 0.1 s after a request gave that request up, since its client might have waited and gone on elsewhere. A long pipeline was enough for that, as the server stops reading it.
The doubt matters only for a change. A read is now given up only if the socket was found open and empty 0.1 s after it, or has closed altogether.
