# The cost of a position

## The problem

Every real request starts from a position, and the main job's lookups by id hid what that costs: 1 to 3 ms, against 5 to 85 µs by id. The targets were
1.5 times a lookup by id plus 40 µs at any size, and three times GraphHopper's rate for routes with geometry.

The maps are Utrecht (64,000 edges), New York rewritten as OpenStreetMap (730,000), 25 joined copies of Utrecht (1.6 million), and `generate --map` (12 million).
On the last, "town" takes both ends from 35,000 near nodes, and "country" from anywhere. **The machine was overloaded throughout.** Repeats differ by up to half, even in processor time.

## Each change

These are µs of a thread's time for `Lookups.answer`, over 2,000 random pairs with no traffic. A cell is a lookup by position without, and then with, its geometry. A sum over 300 answers stayed the same.

| After | Utrecht | New York | 25 Utrechts | Town | Country |
|---|--:|--:|--:|--:|--:|
| Nothing | 1,022; 1,877 | 1,734; 2,084 | 1,579; 1,593 | 1,315; 1,160 | 2,596; 3,020 |
| 1. An index of each cell's segments | 106; 126 | 519; 577 | 1,120; 1,025 | 145; 142 | 1,801; 1,553 |
| 2. Numbers written from their digits | 130; 120 | 645; 660 | 1,048; 877 | 177; 153 | 2,050; 2,066 |
| 3. One search for both ends of a segment | 62; 68 | 201; 277 | 736; 456 | 120; 124 | 1,188; 1,161 |
| 4. A length without a path | 29; 62 | 67; 283 | 99; 398 | 47; 99 | 617; 788 |
| By id, then | 5; 39 | 14; 227 | 16; 401 | 11; 49 | 61; 752 |

1. A snap projected every edge of each cell that it opened, with up to six reads of the mirror for each. A segment is now one long: its ends on a grid of 1,024 lines, and its number.
   Runs of 16 in Z order have a box. A best-first search over cells, runs and segments then looks at only a few segments exactly, in 11 to 15 µs. The floor, estimated from its waits for memory, is about 5.
2. The guess was that printing doubles was much of a route with geometry, and the commit says so. The measurement shows no gain above the noise: unpacking the path is most of it. Tables use the same writer.
3. A trip between two segments took up to four searches, each with its path. All of a segment's edges lie in one cell, so a climb can start there with several labels.
4. A lookup by position reports its `length`, and unpacked a path for that alone. It now adds up the lengths of arcs, which are kept.

| Considered for the index, and not built | Why not |
|---|---|
| A grid or an R-tree that the loader stores | It is a new format, and maps that are loaded already would gain nothing. |
| One R-tree in each service | A regional service lacks most cells, and every start would read the whole map. |
| Exact coordinates in the index | They take 20 bytes a segment for 8. The grid's error is a few metres in a leaf, which adds few candidates. |

## Lengths under traffic

At first the lengths were kept for one run, as origins' climbs are; that is in "Work tables out by cell, with distances, and stream large ones". The table above flatters it.
The first `bench --positions` showed half of a lookup in measuring, because each run began with nothing.

Keeping a length for as long as its arc's *time* stays the same would be wrong: the route may close and leave another that is as fast. An entry therefore lists the cells of its edges, and
holds while the mirror says that none has changed. `KeptLengthsTest` fails without either half of that check. With the main job's pairs on 12 million edges, no pair repeated, and 9,600 updates a second in four runs:

| µs, both at once on the overloaded machine | By id | By position |
|---|--:|--:|
| Kept for a run | 39 to 48 | 433 to 559 |
| Kept until its cells change | 39 to 48 | 247 to 365; 240 to 274 later in a longer trial |

## Through HTTP

`wrk` had eight connections and the same 2,000 pairs, with `stale=ok` and no traffic. It shared three busy cores with one server at a time. GraphHopper 11 had its car profile, turn costs and contraction hierarchies,
gave every point and no instructions, and was warmed for 25 s. Each cell has two runs of 2 or 3 s. Costs are µs on the threads that serve requests.

| | Utrecht | New York | 25 Utrechts | Town | Country |
|---|--:|--:|--:|--:|--:|
| Time by id | 31, 28 | 32, 34 | 40, 47 | 35, 29 | 84, 64 |
| Time and length by position | 88, 80 | 77, 79 | 126, 147 | 103, 99 | 147, 137 |
| Geometry by id | 104, 115 | 205, 228 | 564, 555 | 101, 98 | 838, 880 |
| Geometry by position | 153, 150 | 327, 234 | 572, 643 | 140, 115 | 901, 873 |
| GraphHopper | 1,818, 1,568 | 7,314, 6,212 | 3,501, 3,699 | not run | not run |
| Routes with geometry a second | 6,922, 7,709 | 4,107, 6,258 | 2,680, 1,933 | 9,800, 17,073 | 2,279, 2,357 |
| GraphHopper's | 930, 953 | 247, 349 | 491, 380 | | |

An earlier, quieter trial on Utrecht gave 11,679 and 15,879 routes a second, against 1,974 and 3,355. A trial with shorter warm-ups gave ratios of 11.8 to 12.0, 19 to 31, and 4.6 to 5.7 on the three maps.

## What is missed

With geometry, both targets hold. **Without it, the first is missed** by up to a third on a quiet map, and under traffic a position costs about six times an id. That compares a time and a length with a time alone.
Under traffic, a third of a profile of both kinds together is measuring, and a fifth snapping. Lengths in the index itself would end that, but would double what traffic rewrites.

The main job by position has not been run at its full size. At 2,000 updates a second on 12 million edges, before lengths outlived their runs, 823 checked answers were right, and the shared cores missed the limits on delay.

## What gave nothing

| Tried | Result |
|---|---|
| Reading `Places` through the cell's digest | 32 and 36 µs on Utrecht, for 30 and 37. Dropped. |
| Listing a node's copies without a stream | 30 and 37, for 33 and 38. It stays, since it was a ninth of a profile of 5,000 snaps. |
| The vector sweep for cells whose times are longs | By id across the country, 53 and 55 µs for 60 and 69. New York, in ints, took 12 and 14 for 11 and 12. Dropped until a quiet machine can show that this is noise. |
