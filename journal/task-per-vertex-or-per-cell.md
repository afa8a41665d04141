# A task per vertex, or per cell

## Problem

The natural program for routes has one task for each vertex that a change reaches. It is
`examples/ShortestPaths.java`: each vertex follows its parent in a first stage and repairs itself in
a second. Meridian instead has a task for each cell of the map, and keeps an index rather than a
tree for each origin. Simulation had put the first at 1.5 to 12 tasks for each changed vertex, and
about 10,000 updates a second. Both now run on the same engine, so they can be compared.

## Method

New York's travel times (264,346 vertices), the main job's skewed traffic and origins from
Meridian's generator, three node processes with real fsync, 12 partitions. Vertices were numbered by
recursive halving of their coordinates. One client writes a batch and waits for the end of its runs;
20 batches of 100 after as many to warm up, 8 of 1,000 and 3 of 10,000. CPU is that of all three
nodes. The 32-core machine had a load of 30 to 55 from other work, so times are rough; counts are not.

| Program and origins | Load | State | Batch | ms a batch | Tasks an update | CPU ms an update | Log bytes an update |
|---|---|---|---|---|---|---|---|
| Per vertex, 2,000 depots | 3.2 s | 81 MB | 100 | 18 | 15 | 0.82 | 643 |
| | | | 1,000 | 48 | 15 | 0.30 | 676 |
| | | | 10,000 | 320 | 11 | 0.24 | 687 |
| Per vertex, one unlimited origin | 4.2 s | 81 MB | 100 | 112 | 585 | 4.5 | 29,119 |
| | | | 1,000 | 813 | 647 | 5.2 | 33,077 |
| | | | 10,000 | 2,528 | 237 | 2.2 | 13,975 |
| Per vertex, all 258 origins | 24 s | 377 MB | 100 | 401 | 1,470 | 17 | 66,441 |
| | | | 1,000 | 3,062 | 1,163 | 19 | 60,274 |
| Per cell, 2,000 depots | 2.6 s | 40 MB | 100 | 17 | 0.4 | 1.1 | 568 |
| | | | 1,000 | 28 | 0.3 | 0.25 | 477 |
| | | | 10,000 | 52 | 0.1 | 0.05 | 271 |
| Per cell, all 258 origins | 3.6 s | 40 MB | 100 | 44 | 0.4 | 5.0 | 568 |
| | | | 1,000 | 49 | 0.3 | 0.59 | 472 |
| | | | 10,000 | 79 | 0.1 | 0.10 | 266 |

The first two per-vertex series ended with every label equal to Dijkstra's. The third was stopped at
110 s, before its largest batches and its check. The two per-cell series did the same work, so the
gap between their times shows the noise.

## Choice

Meridian uses cells. With the main job's origins, a task per vertex carries about 330 updates a
second and a task per cell 20,000 in batches of 1,000, and it logs 130 times fewer bytes. The engine
is not the limit: it ran up to 940,000 vertex tasks a second. The limit is that one slower main road
changes the stored time of thousands of vertices, for each origin that uses it.

The per-vertex program is not always worse. With many depots a change stays local, and in small
batches the two are level. Its lookup is also one row, while the index pays for a search at each
lookup, which this table leaves out. It stays as the example of runs and stages.
