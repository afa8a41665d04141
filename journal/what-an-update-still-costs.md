# What an update still costs

The aim was 22 µs, from 41. **It is missed: an update costs 33 to 35.** This compares one build with and without [patches in columns](patches-in-columns.md), [squares](repairs-in-a-square.md),
[rarer checkpoints](rarer-checkpoints.md) and [the longer pace](paced-runs.md#a-pace-that-follows-the-load).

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

**Both runs with the changes missed both limits, and had worse tails than either without.** TAILS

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
