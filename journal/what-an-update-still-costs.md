# What an update still costs

The aim was 22 µs, from 41. **It is missed: an update cost 33 to 35 at best.** This compares one build with and without [patches in columns](patches-in-columns.md), [squares](repairs-in-a-square.md),
[rarer checkpoints](rarer-checkpoints.md) and [a pace of 400 ms](paced-runs.md#a-pace-that-follows-the-load), which was withdrawn and is back. [The tails are explained](checkpoints-in-step.md).

## At 200,000 updates a second

50 million edges, three nodes and 2,000 lookups a second, on 32 virtual EPYC cores whose host was busy. Two runs each of 60 s, in turn; all 48 checked answers were exact.
The parts are from async-profiler, attached for 15 s near each run's end. The floors are estimates.

| CPU µs an update | Without | With | Floor |
|---|--:|--:|--:|
| Elimination | 10.1, 10.0 | 5.2, 5.1 | 4 |
| Finding, decoding and copying rows | 5.8, 5.6 | 5.4, 5.0 | 1 |
| Patches and entries on the leader | 3.7, 3.7 | 3.2, 2.9 | 0.7 |
| Two followers | 3.5, 3.0 | 2.7, 2.6 | 1 |
| Pushes and the mirror | 3.6, 3.5 | 3.4, 3.3 | 1.2 |
| Door, engine, Raft, sockets | 5.9, 5.9 | 5.5, 4.9 | 0.8 |
| Log | 0.7, 0.7 | 0.7, 0.6 | 0.5 |
| Checkpoints | 1.1, 1.1 | 0.7, 0.7 | 0.5 |
| Ingest | 1.4, 1.6 | 1.4, 1.4 | 0.7 |
| Collectors: nodes, and the service | 5.2, 5.1 | 3.9, 3.5 | 0 |
| Compilers, and the rest of the service | 2.0, 2.2 | 3.2, 2.9 | 0 |
| **All, without the driver** | **43.1, 42.3** | **35.4, 32.9** | **10.4** |
| The nodes' cores | 7.8, 7.9 | 5.7, 5.9 | |
| Written by the nodes, MB a second | 398, 393 | 280, 281 | |
| Freshness p50, ms | 340, 356 | 447, 498 | |
| Freshness p99 | 528, 860 | **1,196, 1,425** | |
| Acknowledgement p99 | 65, 120 | **176, 203** | |

**Both runs with the changes missed both limits, and had worse tails than either without.** The cause was not found, and no run separates the four changes.

| Suspect | Evidence | What was done |
|---|---|---|
| The pace of 400 ms | It explains the medians, and leaves less room for any stall. | **It is 250 again,** so today's cost is above these figures. They had 0.23 tasks for each update, against 0.26. |
| Checkpoints that were written slowly, and so held their states long | Those runs had [the first form](rarer-checkpoints.md#checkpoints). | Mended, but not measured again. |
| The log, which was growing into new files throughout | None | Nothing |
| Compiling, or attaching the profiler | The compilers took twice as long. But in a run on 10 million edges an attach showed no spike. | Nothing |

That smaller run had 140,000 updates a second on shared cores. In 46 of its 52 seconds, freshness p99 was 600 to 920 ms and acknowledgements' under 75. The other six were one stall, of up to 2.2 s, beside a build.

## Beside 0.6.0

4c10362a against 4687e711 on 50 million edges, with 160,000 updates and 200,000 lookups a second. They ran in turn, three times for 60 s, and all answers were exact. Delays are in ms.

| | 4c10362a | 4687e711 |
|---|---|---|
| Freshness p50 | 709, 705, 639 | 348, 369, 385 |
| Freshness p99 | **1,344**, **1,573**, 991 | 553, 586, 672 |
| Acknowledgement p99 | **104**, **122**, 86 | 62, 69, 87 |
| Lookup p99 | **46**, 20, 11 | 17, **23**, **33** |
| The nodes' cores, and the service's | 6.4, 13.9 | 5.8, 13.5 |
| The cores' wait for the host, s | 72, 84, 27 | 23, 34, 69 |

Each passed once. The newer build used a quarter more disk.

## Restarting

All three nodes were killed at once, and timed until a fresh lookup was answered. The old checkpoints took 10 s on 50 million edges, with a log of 0.64 times the state.
On 10 million edges and shared cores, a log of 1.8 times the state took 10 s too, of which 8 passed before the nodes were up. **The longer log was not timed at 50 million.**
It is 1.3 GB more for each node. At a follower's 1.3 µs an update, replaying all of that would take about 6 core-seconds (estimated).

## At 40,000

With 50,000 lookups a second, the two builds ran once, side by side on 16 cores each, for 50 s and with no profiler. Both missed the lookups' limit on that host.

| | Nodes' cores | Service's | Freshness p50, p99 | Acknowledgement p99 |
|---|--:|--:|---|--:|
| Without | 3.5 | 4.2 | 283, 668 | 81 |
| With | 2.7 | 4.2 | 373, 635 | 58 |

So the aim of 4.0 cores is missed too. The service alone takes that.

## What stands in the way

No part is over a sixth of the whole any more. Most are paid for each task and row, and not for each word.

- **A leaf's shape takes 7 µs to decode.** With no unpacking at all it took 4.6, for its 14 KB of new arrays, and with vectors 5.2. That would save 0.5 µs an update, and was not kept. The rest needs a shape that is read where it lies.
- **A clique is stored twice, and sent once more.** The child's copy is about a quarter of the changed words. Dropping it changes the stored rows, and the parent would run even when nothing had changed.
- **The mirror copies a whole row for each patch,** which is also what its collector pays for.
- The collectors' settings were not tried.
