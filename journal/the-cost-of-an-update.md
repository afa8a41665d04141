# The cost of an update

## The problem

At 40,000 updates a second on 50 million edges, an update cost three nodes 108 µs, against a floor near 6, and each node
had 5.5 GB resident for 2.7 GB of rows. A repair decoded, encoded and compared 6,800 bytes to change 480.

All figures below are from virtual machines of 4 and 8 cores with AVX-512, whose speed drifted by a third within minutes.
Variants took turns, so trust the ratios.

## The rule alone

`Survey` on one thread, in µs an update; New York has `-Dlone=10000 -Druns=30`.

| | Before | After |
|---|--:|--:|
| New York, runs of 10,000; three turns | 6.0, 6.4, 5.8 | 5.0, 3.9, 4.4 |
| New York, a lone update | 180, 206, 217 | 183, 108, 147 |
| 10 million edges, runs of 10,000 | 35 | 12; 25 without the vector module |
| The same, the longest task in ms | 22 | 2.4 |
| A grid of 4 million edges, runs of 1,000 | 469 | 352 and 469 |

The aims on New York were 3.5 and 80, from 4.8 and 158 on a faster machine. The first is met as a ratio and the second is
not. Of a lone update, 35% is the sweeps, 17% entering the children's cliques and 16% the leaf. Only a method that follows
single arcs would avoid those. On the grid the first measurement of the old code was 1,414, which did not repeat.

Each step by itself, on New York:

| Step | In runs of 10,000 | Lone |
|---|--:|--:|
| Before | 5.4 to 6.9 | 145 to 215 |
| Rows in place, and dense matrices above the leaves (cc64f042) | 6.2 against 5.9: the leaves 41 ms for 31, the rest 21 for 28 | not measured |
| Leaves by triangles, children entered in sorted order, differences as vectors (e7751aec) | 4.3 against 6.9 | 177 against 215 |
| Dense once one row in 128 is stale, not one in 16 (401e330f) | unchanged | 114 to 188 |
| A leaf's arcs found by counting bits (c4d2af95) | 5.1 and 3.7 against 5.3 and 4.1 | 128 and 99 against 140 and 114 |
| Two rows in each sweep, to halve what is read; not kept | 5.0 and 4.6 against 3.7 and 4.1 | 157 and 162 against 115 and 146 |

**Dense matrices** take up to three times the steps, but none goes through an index. They hold ints, in which infinity is
2^31 - 1 and sums compare unsigned. A result is exact if every term is below 2^30, which is checked on the inputs and on
the arcs that come out. Otherwise the cell is redone in longs by the older sparse code, so no kernel has to saturate.

**Leaves** have under four arcs a vertex, and the sparse code spent its time on mispredicted loop ends. Redoing every
triangle is quicker than choosing rows. The first version held a leaf as a triangular matrix, and filling its 136 KB
cost real nodes as much as the triangles did.

**Vectors** come from an incubator module, which only a flag can add. The launcher gives it to nodes, and `Vectors` has
plain loops for any other JVM. A rule cannot ask which it has, since that would make it impure. The price is that without
the module, dense matrices are chosen where the sparse code was better: a lone update on New York takes 310 µs, and runs
cost what they did. The first plain loop read and wrote one array at two offsets, which the compiler does not
vectorize; it took 9.0 µs in runs and 503 alone, against 5.3 and 310 with each row copied first.

## Rows in place

| Option | Verdict |
|---|---|
| A new field type that is a view of stored bytes | Not built. It is the neatest, but every reader of `Weights` would pay an interface call or a conversion. |
| Decode as before, and let the rule name indexes | Not built. It keeps the garbage. |
| **Decode the row with empty arrays, and name an array by a function of that outline** | Kept. Records and stored bytes stay as they were. Constructors must accept empty arrays. |

What a task sets lies beside the stored bytes, and becomes the log's patch with no comparison. The first version made
that patch while committing, after other rows had been stored. A small row lies in its page, which had moved by then;
the simulator's serial replay caught it within 15 seeds.

The wrong guess was that copying mattered most. In the nodes' profile, encoding fell from 1.2 µs to 0.2, finding
differences from 6.9 to 1.6 and decoding from 5.1 to 3.0, but about 3 µs came back as making the patch in the task. What costs
is each changed word, and the first touch of a cold row. Meridian still copies the arrays that it eliminates into scratch memory.

## Memory

`Shape` could not become arrays of `char` without a second table, a fifth input to the rule and a migration, and an open
cell can have more than 65,536 vertices. So the codec packs instead: a marked array is stored as one, two or four bytes
above a base, or as steps between neighbours, with a list of outliers. Its mark is a length that no plain array has, so
old spaces are read as they are, and shrink when they are loaded again. Rows went from 552 to 325 MB at 10 million edges,
and to 1.65 GB at 50 million. Unpacking costs 1 to 2 µs an update. A service still holds its shapes as ints.

A node allocates 380 MB a second, where it was 700. Checkpoints had been a fifth of that, at six copies of each byte.

| G1's flags | Resident under the main job, GB |
|---|--:|
| Before packing | 5.4 to 5.5 |
| Packed, the same flags | 3.8 to 3.9 |
| Marking at 70% and a smaller young generation, two variants | 4.1 and 4.2: garbage fills what the load has grown |
| Growing by 1% of what is left, to 20% free | 4.1 |
| The same to 15% free, with a young generation of 15%, and growing only above a third of the time in pauses | 3.5 |
| **And shrinking above 25% free** | 3.1 to 3.2 |

Each variant ran on one node of three, for a minute or more. The last one may cost tiny tasks a tenth: relay on 8 cores
ran at 3.6, 4.5 and 4.0 million tasks a second, against 4.6, 4.6 and 4.0. So only a heap that may reach 10 GB gets it, and
starts at 2.5 GB, which is room enough for relay: 4.1, 4.2 and 4.4 million against 5.2, 3.9 and 4.1. The main job was not
run again with that start, which is below the size at which its heap settles.

## On real nodes

Three nodes on 8 cores, with TLS, and the service and driver on another machine; 40,000 updates and 2,000 lookups a second.
Runs start as soon as they can, so what is saved becomes more runs, each of which repairs the upper cells again. Runs
also began to overlap between these two profiles. The last one was taken while a hundred new edges a second arrived.

| µs an update, by async-profiler | Before, 2.4 runs a second | After, 13 runs a second | Floor |
|---|--:|--:|--:|
| elimination and the rest of the rule | 35 | 36 | 0.4 |
| decoding, encoding | 6.3 | 3.2 | 1.5 |
| finding differences | 6.9 | 1.6 | 0.2 |
| applying entries, as followers do | 11.4 | 8.8 | 1 |
| ingest, engine, partition, Raft | 14 | 12 | 0.5 |
| sockets, wake-ups | 26 | 24 | 1 |
| log, checkpoints | 17 | 13 | 1 |
| collector, compiler | 17 | 29 | 0 |
| mirrors | 2.1 | 1.5 | 0.2 |
| **all** | **137** | **130** | **6** |

So every line but the codec's is still over three times its floor. The collector's has grown with the smaller heap: it marks all the time, and
what survives is a copied page and a patch for each changed row. Elimination is now mostly the top cells, once in each run.

On one machine of 8 cores, a grid of 4 million edges took 5,000 updates and 1,000 lookups a second for 45 s with no wrong
answer. Freshness p99 went from 1,212 to 684 ms, and acknowledgements from 205 to 141, which still misses their limit. Its
largest tasks still take 40 ms.

## The collector

A second round began from the profile above, on the same kind of machines. A node's pauses copied 100 to 190 MB each at 100,000 updates a second, much of it old rows.
A row whose patches had grown as large as itself got a new array, so old regions filled with holes, and G1 moved the rest to close them.

Each variant ran on one node of three, at 40,000 updates a second. Rows in different blocks are from different runs.

| | The collector's cores | Pauses in 15 s | Resident, GB |
|---|--:|--:|--:|
| A new array once the patches are as large as the row | 0.33 | 24 | 3.6 |
| **At four times that** | 0.23 | 18 | 3.2 |
| Never | 0.22 | 19 | 3.2 |
| | | | |
| G1's own tenuring, and old regions cleared in 8 pauses | 0.29 | 24 | 3.1 |
| **Survivors copied once, and 16 pauses**; two nodes | 0.29, 0.27 | 17, 16 | 3.2, 3.3 |
| | | | |
| Survivors never copied | 0.24 | 18 | 3.5 |
| Regions of 4 MB, and four threads | 0.23 | 16 | 3.6 |
| Marking at 80%, and only regions under 65% full cleared | 0.14 | 57 | 3.7 |

A pinned version can now keep four times its rows in patches, so it is charged for them. Marking at 80% is the cheapest, but a node calls its heap full at 75%.
A young generation of 5% halved the pauses at 100,000 (26 ms against 47), but marking then ran so often that the collector took 0.67 cores in place of 0.49. Those two runs also differed in the length of chains.

## A node that was slow by chance

In one run on 32 cores, freshness was 700 ms in place of 140. On one node of the three, calls waited 200 ms for a leader, and it collected seven times a second.
The same graph was well on six other nodes, so we never had a profile of it. Our guess is a vector kernel that was compiled to make an object of each vector.

We first blamed inlining, but lowering C2's limits on it changed nothing in a small test. Taking away the profile of types did (`-XX:TypeProfileWidth=0`): `leastSum` then allocated 4 KB a call and
`minPlus` 35. Both called a method on a vector that their loop carried, whose class the compiler knows only from a profile. Now the carried vector is always the argument,
and they allocate nothing. The kernels are also never inlined. **Neither is proved to be the cure.** The last benchmark had [slow stretches](figures-of-0.3.0.md#the-last-run-at-3e9621ef) too, but there lookups were slow as well.

## Tried and not kept

| Idea | Result |
|---|---|
| Decoding 256 steps of a patch and then applying them, so that the row's cache misses overlap | Followers took 10.3 µs an update before and after. Decoding's own branches cost as much as the misses. |
| Listing a leaf's triangles before relaxing them, so that no load waits for a store's address | Leaves took 2.9 times as long as the next level, where it had been 2.6. |
| Waking a follower's machine only every 30 ms, unless it is read | A node's workers woke 3,100 times a second in place of 4,400, for 39.3 µs against 40.6. Too little for a second way to hand over events. |

## Beside the roofline

The same machines and load as in the first table, 0.3.0 as it was just before its release.

| µs an update, by async-profiler | Before, 8 runs a second | After, 21 runs a second | Floor |
|---|--:|--:|--:|
| elimination and the rest of the rule | 34 | 40 | 0.4 |
| decoding, encoding | 3.7 | 3.5 | 1.5 |
| finding differences | 1.7 | 1.3 | 0.2 |
| applying entries, as followers do | 10.3 | 9.2 | 1 |
| ingest, engine, partition, Raft | 17 | 17 | 0.5 |
| sockets, wake-ups | 24 | 23 | 1 |
| log, checkpoints | 11 | 14 | 1 |
| collector, compiler | 28 | 20 | 0 |
| mirrors | 1.7 | 1.4 | 0.2 |
| **all** | **131** | **129** | **6** |
| Freshness p50, ms | 272 | 115 | |

**An update costs what it did, because a run starts as soon as the last has ended.** Every saving, here and in [the protocol](what-a-stage-waits-for.md), became more runs, and each run
repairs the upper cells again. The nodes took 5.4 cores at 40,000 and 6.6 at 130,000, so an added update costs about 13 µs, and the rest is the price of being fresh.
To use 3.5 cores they would have to leave time between runs. That is not built: it gives up freshness, whose goal was nearer.

The floor assumes one pass over the changed bytes. A run of 4,000 updates repairs 1,700 cells whole, to change 5% of their times:

| Level | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Tasks | 708 | 485 | 322 | 141 | 24 | 4 | 1 |
| Milliseconds, on one thread | 27 | 27 | 29 | 26 | 23 | 16 | 4 |

No level stands out, and a small cell spends over a third of its time on reading and writing its rows. Going much lower needs a method that follows single arcs in place.
