# Loading a graph that nobody holds

## The problem

The loader held the whole graph, its undirected twin and every vertex's name: 8 GB of heap for 50 million edges, and 30 GB and
ten minutes for 200 million. Edges were counted in 32 bits. The generator, the benchmark's driver and its checker each held the
graph too, so nothing near two billion edges could even be named.

## What was built

**Blocks.** A graph is a list of blocks of a few thousand neighbours, each of which can be had alone. The generator draws a tile from
its own seed. A file is parsed into mapped temporary files, and halved by coordinates until the pieces are small; without
coordinates, hops from four remote vertices stand in for them. One pass over all blocks keeps the edges between blocks, which
for two billion edges take 54 MB.

**Strips.** A piece of over a million vertices is a bit for each vertex. Its cut is the same flow as before, but only over the blocks
in a strip across its middle. The edges between blocks say where the two ends touch the strip or each other, so a railway that
jumps the strip is cut like any road, and a bad estimate of a place can only widen a cut.

**Regions.** A smaller piece is read whole, with the vertices of earlier cuts that it touches, and goes through the old code.

**Names that need no agreement.** A subtree is given cell numbers in proportion to its vertices before it is cut, and its root's
partition follows from the count of vertices before it. A cell's `Places` are saved after all else beneath it. So a second
loader, or the same one again, makes the same cuts and finds which subtrees are finished by reading one tuple each. There is no
stored plan, no lock and no new kind of tuple.

## Options

| Option | Verdict |
|---|---|
| Map the whole graph's arrays to a file, and keep the old code | Not built. It bounds the heap and nothing else: two billion edges are 27 GB on each loader's disk, and the root's flow runs over 280 million vertices. |
| One loader cuts the top and publishes a plan | Not built. The others would wait for a thousand cuts. Repeating the few above one's own regions takes no longer than waiting for them. |
| Number cells exactly, after all regions are cut | Not built. It needs a barrier, and saving could not overlap cutting. Reserving 3 numbers for 256 vertices, where roads use 1.7, costs only numbers. |
| Let rules build the top from each region's outline | Not needed. The loader that owns a cell reads its children's cliques back. |
| Pages of ids from each region | Not built: with shuffled ids every page spans all regions. The first loader reads the others' `Places` back, which took 25 s at 500 million edges, with saving the pages. |

## Figures

All are from virtual machines of 8 cores (AMD EPYC), with loader and three nodes on one machine and 12 partitions, taken in turn.
Both loaders end with 20 s of trial traffic.

| `meridian load`, 50 million edges from files | Heap | Seconds |
|---|--:|--:|
| 0.2.0 | 6 GB | 151, 137, 131 |
| in regions | 2 GB | 113, 122, 112 |
| the same, with shuffled ids and far hubs | 2 GB | 131 |
| the same, without coordinates | 2 GB | 148 |

With or without coordinates, the root's cut was 210 or 211 vertices. On 20 million shuffled edges with a heap of
1 GB, a loader was killed and started again, and later made a release under kept traffic; 393 answers were checked, and none was wrong.

The nodes changed between the two releases too. The index alone, by `Survey 50000000`, on the commits before and after the change:

| Seeds 1 and 2 | Whole graph | Regions |
|---|--:|--:|
| cut and built, s | 84, 89 | 63, 66 |
| stored, MB | 1,536, 1,531 | 1,541, 1,535 |
| arcs, millions | 80.9, 80.5 | 80.9, 80.5 |
| triangles, millions | 470, 470 | 469, 467 |
| tasks for each update | 0.36, 0.36 | 0.36, 0.36 |
| bytes that an update changes | 530, 535 | 547, 546 |
| µs for each lookup | 66, 45 | 49, 48 |
| fullest of 16 partitions, over the mean | 1.3%, 1.0% | 3.3%, 3.9% |

The times of lookups are within the machine's noise. Dealing each region blind to the others costs two or three points of balance.

## The top of two billion edges

One machine drew the overlay of `generated:2000000000:1` in 5 s, passed over its 701,548,823 vertices and 1,992,882,116 edges in 28 s, and
then held 517 MB. The top four rounds of cuts took 184 s more, with a heap of 16 GB.

| Round | Pieces | Cut | Boundary |
|--:|--:|--:|--:|
| 1 | 1 | 1,335 | 0 |
| 2 | 2 | 620 to 669 | 1,335 |
| 3 | 4 | 648 to 652 | 1,285 to 1,341 |
| 4 | 8 | 311 to 346 | 947 to 1,646 |
| 5 | 16 | | 637 to 1,384 |

The square-root law had promised a root cut of 1,270 and a widest front of 2,560. The front is 2,000, because strips cut near the middle.

## The widest cuts

A cell used to take in three rounds of cuts at every level. By the table above, a single cut of two billion edges is 900 million
triangles, where a cell opened at 150 million. So from level 6 a level is three and then two times the one below, which gives each wide cut
its own task, and the top of a large graph has higher limits. At 500 million edges no cell stays open, and each piece in the table is within the limits.

A grid of 1,333 × 1,333 has cuts as wide as that graph's, and loads in a minute with levels that double. On three real nodes, cells of
778 vertices with a boundary of 1,199, and of 213 with 1,281, stayed closed and took traffic; 135 answers were checked. One cell that
took in two cuts, 978 with 1,334, stayed open. A run took 0.65 s there even at 200 updates a second.

## On many machines

Twenty nodes of 4 cores, four machines of 8 that loaded with `--part` and then served with `--region`, and a driver, all virtual and with TLS. The driver sent
40,000 updates and 50,000 lookups a second for 60 s, each to any service. A round trip took 1 to 3 ms. Each column is one run.

| | 200 million | 500 million | 500 million |
|---|--:|--:|--:|
| partitions | 64 | 96, in tiers | 96, in tiers |
| cuts in a top cell | up to seven | up to seven | one |
| load, s | 176 | 352 | 396, with one slow machine |
| a loader's heap: allowed, and most left by a collection, GB | 4, 1.8 | 4, 2.4 | 12 |
| stored, three replicas, GB | 18 | 46 | 46 |
| a service: cached, and resident, GB | 3, 10 | 7.6, 12 | |
| freshness p50 and p99, s | 1.0, 1.4 | 2.0, 2.6 | 1.7, 2.7 |
| acknowledgement p99, ms | 213 | 154 | 125 |
| pair lookups p50 and p99, ms | 10, 141 | 14, 180 | 16, 55 |
| cross-country p50 and p99, ms | 14, 153 | 20, 194 | 25, 78 |
| answers checked, and wrong | 1,600, 0 | 1,540, 0 | 1,540, 0 |

Every rate held and no request failed, but the limits on delay did not. In the first two columns a cell could have 400 million triangles, which
kept all of the second's cells closed; so the last two compare fewer, longer tasks with more stages, and freshness is about the same. At 1,000 updates
and 5,000 lookups a second the last cluster still had a freshness p50 of 0.8 s and a lookup p50 of 6 ms. So much of both delays is
fixed: the chain of top cells, and the hop to another region's service. Neither has been profiled.

Checking took 135 s at 200 million edges and 300 to 360 s at 500 million, at about a microsecond for each vertex of the longest searches.

## What went wrong

- **The driver could not start.** It first lists the traffic that the graph has had, and a regional service fetched the whole index to find none,
  for over four minutes. Hence `bench --untouched`.
- **More heap was expected to speed up the top.** With 12 GB in place of 4 all four directions ran at once, but the root of 500 million edges still
  took 49 to 63 s against 54 to 66. A flow runs on one core, and every loader repeats the top ones, so half of a shared load is the top.
- **Equal shares wait for the slowest machine.** Parts of one load ended between 251 and about 350 s.
- **Stretches of motorway came out short,** at 12% of the updates and not 15%, because one ends where its tile does. More are drawn.

