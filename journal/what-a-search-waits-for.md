# What a search waits for

## The problem

At 250,000 lookups a second the service took 16.5 of 32 cores, and 46% of that was the search. [The entry before](the-services-tail-and-cost.md) asked for a search that reads half as much memory.

**The outcome:** the search takes about a tenth less at the top rate, and a twentieth less where no origin is busy. Five redesigns gave nothing. [Sharing the cores](sharing-the-cores.md) did more for the main job.

## How it was measured

One thread asked 200,000 of the main job's lookups of a real mirror with 20 million edges, on a busy machine. Separate processes differed by more than any change did.
So each variant had a class loader of its own in one process, and they took turns of 2,000 lookups. All gave the same times. Compare figures only within a row.

## The floor

A read that depends on the last one took 322 ns in 2 GB on this virtual machine, and 170 ns in 32 MB. Sixteen independent ones took 490 ns, and each further line of a run 5 ns.

| Level of the cell | Sweeps for each lookup | Groups of rows in a sweep | Rows | Arcs followed | Arcs in the cell |
|--:|--:|--:|--:|--:|--:|
| 0 | 1.45 | 7.3 | 13 | 142 | 744 |
| 1 | 1.46 | 3.3 | 19 | 451 | 903 |
| 2 | 1.32 | 2.9 | 26 | 941 | 2,638 |
| 3 | 1.00 | 2.1 | 31 | 1,781 | 8,710 |
| 4 | 0.56 | 1.9 | 49 | 4,427 | 29,988 |
| 5 | 0.23 | 1.7 | 146 | 8,460 | 106,528 |

So a lookup needs 520 lines of times and a dozen dependent reads, which we put at 9 µs with the arithmetic, and 11 with paths. It took 25, or 8.7 when it was asked twice in a row.
Origins' lookups need only 72 lines each, yet took 9 to 11 µs, and about 70% of them end beyond the origin's limit.

## What was kept

| Change | µs before | After |
|---|---|---|
| Each child keeps a plan of the rows that its climbs can reach in its parent (`Ascent`), and only those are touched. Without paths. | 16.0, 18.0 | 16.6, 19.0 |
| With it, rows beyond the bound are skipped before a group is lined up, and only large cells compare boundaries by name. Without paths, against the old search. | 17.1, 18.0, 16.4, 17.0 | 15.4, 16.5, 14.3, 14.6 |
| A busy origin's times are carried down to the boundaries of cells, once for 120 lookups (`Arrivals`). An origin's lookup. | 9.4, 8.7 | 6.1, 6.0 |
| The same, when no run ends. | 10.4, 9.0 | 4.2, 3.5 |
| `Places` are found as digests. A pair with its path. | 125, 115 | 123, 113 |
| A path first reads the lengths of all of a cell's arrays, and then their lines. | 123, 113 | 119, 109 |
| A path scans a child's boundary, and reads no names. | 119, 109 | 115, 109 |
| **All, on the main job's mix** | 22.1, 20.1 | 19.6, 18.4 |

The plan was our best guess, since it ends four of a cell's six dependent reads, and alone it gave nothing. It stays because `Arrivals` runs along it, backwards.

At first an origin was busy from its eighth lookup in a run. At 25,000 lookups a second, with a dozen for each origin, carrying down then took 6% of the HTTP threads and was hardly used.
Now those eight must come within 30 ms, or else there must be 64.

## What failed

| Tried | µs without | With |
|---|---|---|
| Unsigned ints in 16 lanes, with each vector of columns in a register while all rows are added | 24.8, 24.3, 25.7 | 28.2, 27.9, 29.2 |
| Those ints row by row, with no gathering | 15.4, 16.5 | 15.7, 17.0 |
| A vector loop that the compiler cannot split in three | 15.4, 16.5 | 16.2, 17.3 |
| Touching three levels for 8 lookups in step, along their plans; for 16 | 14.3, 14.6 | 15.3, 15.7; 15.4, 15.5 |
| Touching no lines of a leaf before a sweep; before a path | 21.5 | 22.5; 22.8 |
| Touching 128 or 1,500 times of a group, in place of 512 | 21.5 | 21.9, 22.0 |
| Keeping six paths across each leaf for 100,000 lookups ("Try keeping the paths across each leaf") | 18.6, 15.9 | 18.4, 15.9 |

Columns lose because each vector of them is one more round of waiting, where a row streams. Overlapping several lookups has now failed twice. Our guess is that on a busy machine
the lines cost more than the rounds, as all cores share one link to memory. The virtual machine has no counters to show that.

## Positions

A profile under traffic, on a generated map of 8 million edges, had three costs that need not be.

| Share of a lookup | Cause | Change |
|---|---|---|
| 24% in origins' searches | On a map with zones they had no bound, since a crossing costs more than any limit. Routes beyond the limit were even measured. | A search within the limit comes first. Only if it fails, and the two ends share no network, does one without a bound follow. |
| 11% in sweeps without vectors | Zones make the upper cells' times longs. | The vector sweep takes those too. |
| 4% in listing a set's members | It was done twice in each lookup. | It is done once in a run. |

Three services then shared one load on a busy machine, with 2,000 lookups and 1,000 updates a second each. These are µs of the HTTP thread for each lookup, with its waking and its share of the traffic.

| | By position, in three runs | By id, in two |
|---|---|--:|
| Before | 300, 295, 310 | 135, 140 |
| The bound, and the members | 265, 260, 280 | 125, 135 |
| Vectors of longs too | 260, 250, 265 | 120, 125 |

**The target of 1.5 times plus 40 µs is still missed,** and a higher rate would widen the ratio, since it makes waking cheaper. Of what remains, 29% is snapping, and 31% is finding the length, which a lookup by id does not give.
Neither was redesigned. The main job by position has still not run at its full size.
