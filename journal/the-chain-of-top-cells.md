# The chain of top cells

## The problem

At [two billion edges](two-billion-edges.md) a run came every 2.7 s and freshness p99 was 8 s, with no machine saturated. Seven levels of cells shared the last
tier. The plan was to split each wide cell into tasks on several partitions, with its rows in blocks, because an estimate said that bytes would
dominate: 115 MB rewritten along the chain. Nobody had measured it.

## The real top, without the rest

Eight machines built `generated:2000000000:31` region by region, in 8 minutes. Each region took 40 runs of 20,000 of the main job's updates, and was then thrown away. What remained
was 189 cells of level 5 and above, the cliques of the 990 regions, and all that those sent up: 146 MB. That replays on one thread in a minute, or
on a small cluster. The harness is not kept. All machines were virtual AMD EPYC with AVX-512, on busy hosts, so times vary by a quarter.

| Level | Cells | The slowest: own, boundary | Billion steps | Entries changed | Patches, KB | Sent up, KB | Task, ms |
|--:|--:|---|--:|--:|--:|--:|--:|
| 5 | 124 | 649, 554 | 0.13 | 3% | 31 | 72 | 32 |
| 6 | 34 | 474, 982 | 0.35 | 10% | 216 | 508 | 81 |
| 7 | 16 | 313, 1,312 | 0.68 | 5% | 235 | 535 | 105 |
| 8 | 8 | 347, 1,664 | 1.17 | 6% | 494 | 972 | 150 |
| 9 | 4 | 644, 1,386 | 1.90 | 3% | 209 | 423 | 244 |
| 10 | 2 | 654, 1,339 | 1.84 | 6% | 488 | 611 | 267 |
| 11 | 1 | 1,339, 1 | 0.80 | | 316 | | 118 |
| the chain | | | 6.9 | | 2,000 | 3,100 | **997** |

**The estimate was wrong.** Rows are patched in place and only changed entries travel, so the chain moves 5 MB. The time went on recomputing
every entry to change one in twenty, at 0.12 ns a step, since each row swept 5 MB of others from beyond the core's cache. All 189 tasks took 6.5 s.

The roofline of the dense work is the vector units: a tile in registers takes 0.009 ns a step on a quiet core and 0.026 on these, so 60 to 180 ms for the chain. Work that follows
the changes needs about 300 million steps in the widest cell instead of 1,900, and one pass over its 16 MB. The bytes need some 50 ms in all.

## What was built

**Tiles.** `Vectors.minPlusMatrices` keeps a block of one factor in the cache and a tile of the result in registers. `Dense` uses it in bands of rows.

**Entry by entry.** `Ripple` doubts a time if its own input changed, or if a changed arc makes a triangle under it that was or is now as short. One sweep for each changed
arc finds those, with the lesser of each old and new time, so slower and faster roads are one case. A doubted time is rebuilt from all its triangles. Over nine in ten
of a clique's doubts are real changes. Nothing new is stored, so spaces of any release gain by it.

**Six tiers,** one for every two levels, for a graph of over 100 million vertices. Smaller ones would leave tiers idle, and keep three.

**Shared working arrays.** A task's 60 MB were new each time. That brought on marking cycles, after which the heap shrank and grew again into untouched pages, and a third of the
young pauses on one node took 90 to 165 ms instead of 10. Arrays of 2 MB or more are now reused by all threads.

| One thread, runs of 20,000 | The chain, ms | All tasks, s |
|---|--:|--:|
| before | 997 | 6.5 |
| tiles (1825c113) | 619, 634 | 5.2, 5.3 |
| entry by entry (19bdee7b, and just before and after it) | 551, 593, 697 | 3.1, 3.5, 4.1 |
| the same, with half the regions changing in a run | 333 | 2.1 |

So at 20,000 updates a run the two are level on the longest tasks. The point is that one of them shrinks with the run: more tiers make runs smaller, which makes tiers faster.

Then on eight real nodes of 4 cores, with TLS and 192 partitions. A client wrote the regions' changes at the pace of 40,000 updates a second, and timed each write until its mirror
showed that run. The figures are for successive 20 s, after 30 to 40 s of warming. They lack levels 0 to 4 and the services, and these eight nodes do the work that 64 would share.

| | Runs a second | p50, s | p99, s |
|---|--:|---|---|
| before (75eae042) | 0.5 | 5.5, 4.9, 3.8 | 7.9, 7.7, 5.4 |
| tiles, entry by entry, and six tiers (96309e41), with no warming | 2.0 | 2.2, 1.7, 1.8 | 3.2, 2.8, 2.3 |
| and shared arrays, a heap that never shrinks, and [cheaper stages](what-a-stage-waits-for.md) | 2.9 | 1.3, 1.2, 1.2, 1.2 | 2.6, 1.7, 2.6, 3.2 |
| and two mended loops (f9bd1fbd), with the usual heap | 3.8 | 1.3, 0.93, 0.84, 0.93 | 2.1, 1.5, 1.3, 2.1 |
| the same in three tiers | 0.8 | 2.7, 3.0, 2.5, 2.4 | 4.5, 4.2, 3.5, 3.6 |

In three tiers a run holds 50,000 updates, so most wide cells go back to tiles and runs stay slow. The spikes past 2 s, about one a minute, were [explained later](spikes-in-freshness.md).

On the whole graph, with 47 nodes and 16 services, a run then came six times a second and freshness p99 was 1.4 s; see [two-billion-edges.md](two-billion-edges.md).

| 200 million edges, one run each | 75eae042 | 8b237055 |
|---|--:|--:|
| runs a second | 4.1 | 6.3 |
| freshness p50 and p99, ms | 635, 889 | 393, 553 |
| acknowledgement p99, ms | 99 | 97 |
| pair lookups p99, ms: **over the limit** | 84 | 94 |
| answers checked, and wrong | 220, 0 | 335, 0 |

That is `meridian bench generated:200000000:44 --rate 40000 --lookups 2000 --seconds 45`, on the same eight nodes with 64 partitions. One machine of 8 cores had the service and the driver.
The second commit also has the cheaper stages, so the gain is not this work's alone. At 50 million edges `Survey` gave 18.5 and 18.3 µs for an update, before and after, in runs of 40,000.

## What was not built

**Wide cells are not split over partitions, and their rows are not in blocks.** A task of the two widest levels now spends 15 ms on loading its matrices, 35 to 90 on its own arcs and 5 to 35 on its clique.
Only the clique and the sweeps under it can be shared out: about two fifths. Strips that wait for the cut's task would gain 30 ms a level and pay a stage for it, and the root has no clique.
Strips that each repeat the cut's work need no stage, but multiply the load and the partitions that a stage waits for. **This is an estimate from those times; neither was tried.**

Blocks would not shorten a task, because nearly every row changes somewhere. They would not help a service either, which for the same reason remakes all of the top's rows in every run.

| Also tried | Result |
|---|---|
| Sending runs of equal changes, or second differences | They would be 3 and 13 times fewer than the changed entries, but bytes are not the limit. |
| Dropping the middles that a higher one makes needless | A third to three quarters of them are needed. |
| Tiles from 384 vertices | Level 5, whose cells take in seven cuts and are sparse, went from 1.5 to 1.9 s. They now start at 300,000 arcs. |
| Entry by entry from 256 vertices | Level 4 of 50 million edges went from 29 to 43 ms in runs of 10,000. It now starts at 600. |
| Testing in bands that fit the cache | No gain by itself: 593 against 551. The cost seems to be in its 300,000 short calls. |

What remains in a task is a third for loading and transposing the matrices, whatever has changed. Most changed arcs belong to a few boundary vertices whose whole row moves, and those could be rebuilt as rows.
[Tiles](wide-cells-in-tiles.md) have since replaced `Ripple`.

**The compiler is a risk.** A tile of 4 by 4 vectors was compiled in one JVM to make an object of every vector, and ran over 100 times slower, so the tile is 4 by 2. Once, at 50 million edges,
one node of three allocated 2.8 GB a second and took steps of 200 ms. The same is suspected of a kernel that had been inlined into a rule, but it was not seen again.

## The load

A strip's flow took 38 rounds over 12 million vertices, on one core, and each of the late ones found a path or two. Now paths are first sought within *lanes* across the strip, side by side: in 2, 8 and then 32 at a time.
The cut is the same. The diagonals go second, and stop once their flow is too large to win.

| One direction at the root of 800 million edges, 8 cores | Rounds in lanes, and over all | Flow, s |
|---|---|--:|
| before | 0, 38 | 24.4 |
| narrow lanes only | 12, 37 | 30.3 |
| widening lanes | 37, 2 | 7.5 |
| the same, breadth first | 40, 2 | 10.8 |

The first loader's last steps were mostly one scan of the others' ids, which asks one node at a time. It is now eight, by `Space.scan(match, part, parts)`.

| 200 million edges, two loaders on one machine of 8 cores, s | 75eae042 | 8b237055 |
|---|--:|--:|
| until the first cells are saved | about 150 | 110 |
| reading the ids back | about 11 | about 6 |
| in all | 271 | 234 |

With the lanes, but one scan, two billion edges loaded in 439 s instead of 571. Every loader still repeats the top cuts. Letting each save the pages of ids that it
knows whole would remove the scan, but needs a hand-over of the pages on borders, and was not built.
