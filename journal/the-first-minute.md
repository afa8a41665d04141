# Full load from the first second

## The problem

The main job held for 10 minutes, but only after 30 s of rising load. With a load, a new service and the full 40,000 updates
at once, lookups were up to 5 s late for 20 s on 16 busy cores. On 32 idle ones the baseline's p99 over 45 s was 400 to
1,000 ms. Compilation was the first suspect. It was the smaller of two causes.

## The first touch of a page

In these virtual machines a gigabyte of fresh huge pages took 2.3 s to touch. Any heap that grows under load pays that, a node's
inside a pause. Every replica keeps some 400 MB of rewritten rows a second past a young collection, so its pauses copied into
fresh pages: 120 ms each, against 20 to 35 into used ones.

The heap also never stopped growing. Marking began at 60% full and `MinHeapFreeRatio=55` then asked for a third more, counting
garbage as live; and G1 answers long pauses with a larger heap. So each node reached its whole 18 GB, for 2.7 GB of data.

Three nodes at 40,000 updates a second, on an idle machine, one run each of 12 to 20 s:

| Node's JVM | Edges | Pauses: mean, worst | A node's pauses a second | Acknowledgement p99 in a usual second |
|---|--:|---|--:|--:|
| as it was | 10 M | 117, 183 | 1 | 200 |
| `GCTimeRatio=4`, `MinHeapFreeRatio=35`, young 256 MB to 1 GB | 10 M | 15, 28 | 2 | 40 |
| the same | 50 M | 21, 92 | 3 | 60, often 120 |
| young 1 GB and old versions capped at 256 MB, just after a load | 50 M | 52, 266 | 1 | 100 |
| the same, once the heap had grown (at 60,000) | 50 M | 32, 56 | 1.3 | 85 |
| young 1 GB, no cap, after a restart | 50 M | 32, 62 | 1 | 60 |
| with the cap, and tenuring at once | 50 M | 26, 57 | 1 | 50 |
| **young 2 GB, with the cap** | 50 M | 35, 51 | 0.5 | 47 |

A small young generation was a wrong guess: it paused three times as often for nearly as long. With no upper bound, the first pause
after a quiet spell took 450 ms. The cap on old versions made no clear difference by itself.

A heap still grows to its working size, so the load ends with 5 to 20 s of trial traffic, which also compiles the rules. It is
undone before the catalog is written. The JVM then goes on adding a few percent a minute, at a cost of pauses of up to 84 ms.
A restarted cluster gets no trial: at full load its first two seconds had acknowledgements of 220 to 300 ms.

The service's unexplained stalls of 300 ms were very likely the same thing. They came when ZGC had overshot its soft limit by 3 GB,
and have not come on an idle machine since the service touches that much before it listens. It also kept each row both as bytes
and as a record; it now keeps the bytes only of rows that have changed, which halved the cache to 2.5 GB.

## Cold code

| Step | Why, and what it gave |
|---|---|
| Fill the cache from eight batches at once, and decode it | 19 s became 5 on 16 cores. |
| Rehearse lookups and traffic on a private port, saving nothing | With the above, lookups' p99 was 156 ms in the first second and 7 in the second. |
| Rehearse on the real threads, one request at a time | The first version pipelined on threads of its own, and real requests then threw away dozens of compiled methods. |
| Keep `MirrorView.get` from being inlined | No rehearsal can change a row, so the first real change discarded the compiled methods that had inlined it. |
| Accept on a thread of its own | A busy worker takes 16 connections a round. That is the likely reason why a few requests waited 800 ms while the driver opened up to 1,200. |
| `PerMethodTrapLimit=0`, so that nothing is ever discarded | **Rejected:** 25% more processor time, and the first second was no better. |

The middle three were measured only together with a driver that opens its connections beforehand: 47 to 116 ms in the first second.
The driver itself is 30 to 60 ms late at worst, though it first practises on a stand-in.

The price is that `serve` listens after 7 to 15 s on a large graph, and a load takes up to 20 s longer. A service that answered at
once would be sent full load at once, by anything that polls its port.

## What still misses

On 10 million edges with far-reaching hubs, 6 s of trial traffic left ten seconds of acknowledgements at 120 to 200 ms. With 16 s,
on another seed, there were none and no pause over 70 ms. But that run's first second alone put lookups' p99 over 30 s at 41 ms.

A killed node that came back under full load put freshness at up to 2.1 s, from 4 s after its start until 10 s. That, and the heap's
slow growth, are taken up in [flat-memory-and-disk.md](flat-memory-and-disk.md).
