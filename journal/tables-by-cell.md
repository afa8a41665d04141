# Tables by cell

## The problem

In 0.4.0 every place climbed to the root, each pair was added up alone, and a table of over 10,000 cells was refused. An outside test by a model needed 29 s for 1,000 by 1,000 positions in parts,
8 s for the nearest of 5,000 vehicles, and 10,000 routes for a table of distances.

## Options

| Option | Verdict |
|---|---|
| Both sides climb, and each common cell multiplies their labels | An earlier spike took 0.2 s for a million cells by id. But no row is whole before all are, and 5,000 vehicles make 5,000 climbs. |
| Each source climbs, and its times are carried down to every target | It is the least work for one source. For many, each settles thousands of small cells. |
| **Carry the times down until a cell has a matrix from its boundary to its targets** | Kept. It is the second where there is no matrix, and near the first where the top cells have one. |

A route from outside a cell passes its boundary, so one product finishes all the targets under it. Sorted by cell, those are one range, and the product runs in vector registers.
Each cell gets a matrix if a rough count says that it saves work. Any may be left out, so a bound on memory only lowers the level at which they are kept. Rows are independent, and so can be sent as they are made.
A narrow table runs backwards.

**Distances.** Carrying a length beside every label would measure nearly every arc of the upper cells. Best routes enter a cell by few of its vertices, so only those are measured, when a row first needs one.
Times and distances are two passes, so that neither need be held.

**Streaming.** Spooling the reply to a file would free its run sooner and keep errors as statuses. But it needs 430 MB of disk for each table, in a service that has none. The reply goes out in chunks instead,
and its run is pinned. The cost is that a reply can be broken off.

## Measured

These are milliseconds through HTTP, by position, on six shared cores of an overloaded machine. The town and the country are [a generated map](the-cost-of-a-position.md) of 12 million edges.

| | Utrecht | Town | Country |
|---|--:|--:|--:|
| 1,000 × 1,000: the first, and the median of three later ones | 388, 277 | 1,023, 333 | 242, 255 |
| The same with distances, twice | 659, 421 | 797, 656 | 1,570, 1,313 |
| 5,000 × 5,000, once | 1,816 | 3,013 | 3,321 |
| The same with distances, once | | | 14,516 |
| 5,000 × 1, medians of ten | 265, before its code was compiled | 78 to 114 | 179 to 235 |
| The same, snapped on three threads | | 43 to 66 | 147 to 163 |

The search for 5,000 vehicles in a town takes 6 ms, and the rest is snapping them and finding their segments. **Vehicles all over a country miss the target of 100 ms.**

One client's lookups had a median of 0.61 ms and a p99 of 4.6 beside the largest table, and 0.52 to 0.68 and 4.2 without it.

Two regional services gave the same replies as a whole one. They fetch the other region's rows: a first 1,000 × 1,000 across the country took 1.4 s. Distances fetch the cells along the routes one by one, so a first 100 × 100 took 4.7 and 7.1 s, and 0.2 s when repeated.
A message that asks the other region for a length would mend that.
