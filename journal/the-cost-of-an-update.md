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
