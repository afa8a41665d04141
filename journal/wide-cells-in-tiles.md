# Wide cells in tiles

## The problem

At two billion edges a run's way through ten levels took 500 ms on 39 nodes, and 850 at three times the load. Idle, it took 250. For the first two minutes it took a second.
[Repair entry by entry](the-chain-of-top-cells.md) paid a third of its time whatever had changed, and in large runs it gave way to the whole cell. So a slow run made the next one larger, and slower too.

## The harness

[`capture-top` and `replay-top`](../docs/internals/top-of-the-index.md) are kept this time. The figures here are for part 1/3 of `generated:2000000000:31`: levels 5 to 9, with one of the widest cells.
Its capture took 16 minutes on eight shared cores. **Levels 10 and 11 were not captured.** The machine was a virtual AMD EPYC with AVX-512 and a load of 30 to 60 on 32 cores, so
single figures vary by a third. Builds that are compared ran at the same time, unless a row says otherwise.

## What the top looks like

| A cell of level 9, with 636 own vertices and 1,306 around it; one run each | 100,000 updates | 20,000 |
|---|--:|--:|
| Times that change | 13% | 6% |
| Vectors of 16 with a change | 27% | 10% |
| Tiles of 32 by 32 with a change | 59% | 26% |
| Changed entries of the clique | 230,000 | 104,000 |
| Places where the amount of change differs from its left neighbour's | 48,000 | 17,000 |
| The same after subtracting the row above | 4,600 | 1,500 |

**The guess that most entries change at ten times the load was wrong.** Runs of 100,000 change 14 to 20% of each level's.

A cut's vertices are numbered along it, so 32 in a row are neighbours on the map. A tile of the clique then needs under 1% of the middles. These bounds find a superset:

| Middles left for a tile of the clique | Level 9 | 8 | 6 |
|---|--:|--:|--:|
| those that give one of its times | 0.2% | 0.2% | 0.9% |
| **each leg's least time, against the tile's longest** | 21% | 26% | 62% |
| the same, after subtracting each vertex's least leg | 13% | 11% | 57% |
| after subtracting the legs of the tile's best middle | 4% | 5% | 38% |

The first bound needs one pass, while the arcs are read. The second needs two, and the third costs about as much for each middle as trying it, unless it is cached. Products are now a fifth of a task, so neither was built into it.

## The roofline

| That cell | Amount | Floor, ms |
|---|---|--:|
| Reading its arcs and clique once, at the 9 GB/s of these copies | 15 MB | 1.7 |
| Its children's tiles that changed, in a run of 20,000 | 3.7 MB in 29,000 pieces | 1 to 3 |
| All triangles, at 0.009 to 0.026 ns | 1.7 billion | 15 to 44 |
| Those that are left for tests and changed tiles | about 12% | 2 to 5 |

That is 5 to 10 ms, where the task took 59 to 76 and now takes 22 to 32. Products and the pieces of children take two fifths of it, and the rest is spread widely.

## The first try: a flat cost

"Try recomputing a whole wide cell with a product that skips terms" put the second bound inside `Vectors.minPlusMatrices`, and streamed the rows. The estimate was 10 ms for any run.
**It took 55.** A quarter went on finding each tile's longest time, in rows 8 KB apart, and only an eighth on the products. Waits for memory decide here, and not arithmetic.

## What was built

**Tiles that follow the change.** `WideRepair` reads the stored rows once, into tiles that lie whole in memory, and transposes only tiles that it recomputes. It tests a tile against the changed legs
that the bound leaves, and recomputes it only if one matches or a child's entry in it has changed. Children are read only for those tiles. `Ripple` is gone.

**Shifts.** Tiles alone gained little, since each changed time still cost a write to a second array, a read of the first, and a step of the patch: each a miss. `InPlace.Ints.add` notes a stretch and an amount,
and touches nothing. The parent gets the same stretches, 8 bytes each, in place of a bit for every entry and 4 bytes for each changed one. Patches have the same bytes as before.

| That cell's task, ms; one after the other | 100,000 | 20,000 | 6,000 |
|---|--:|--:|--:|
| before | 111, 128 | 59, 63 | 21, 21 |
| flat | 72 | 70 | 55 |
| tiles | 118 | 54 | 15 |
| and a maximum that the compiler turns into vectors | 82 to 114 | 45 to 52 | 18 to 20 |
| and shifts | 45, 47 | 26, 23 | 9, 13 |

| Levels 5 to 9 on one thread, ms; the first column includes compiling | 100,000 | 20,000 | 6,000 |
|---|--:|--:|--:|
| The chain of longest tasks, before | 319, 312, 354, 314 | 201, 189, 211, 171 | 82, 84, 79, 76 |
| flat, run by itself | 287 | 197 | 198 |
| tiles and shifts | 253, 251 | 116, 102 | 59, 52 |
| and small cells whole if much changes | **207** | **108** | **52** |
| All tasks, before and now | 1,354, 915 | 538, 464 | 256, 219 |
| KB sent up, before and with tiles and shifts | 17,100, 5,300 | 6,400, 1,250 | 3,300, 360 |

Level 5 gains nothing in small runs. Its cells take in seven short cuts, so their strips are not neighbours.

**An untuned graph showed a loss.** At 50 million edges, runs of 60,000 change 60% of the top, and a cell of 876 vertices took 36 ms in tiles against 20. Such a cell now goes to `Dense` if it fits the cache
and much has changed, and takes 18. In runs of 10,000 and 1,000 the builds differ by less than the noise: 20 against 22 ms, and 4.3 against 3.8.

| Three real nodes on eight shared cores, at 40,000 updates a second; in turns | Before (e95a2201) | With tiles, shifts and [less garbage](spikes-in-freshness.md) |
|---|---|---|
| p50 and p99 of the last 36 s, ms | 425, 740; 466, 813 | 350, 597; 328, 488 |
| p50 from 5 to 10 s after a cold start | 1,476; 2,297 | 734; 556 |

| The whole graph: mean stage, ms; one run each, on other machines | Level 5 | 6 | 7 | 8 | 9 | 10 | 11 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 40,000 updates a second, before, once warm | 57 | 52 | 47 | 66 | 70 | 80 | 46 |
| with tiles and shifts | 70 | 48 | 45 | 40 | 54 | 54 | 22 |
| the same at 400,000 | 167 | 125 | 95 | 115 | 150 | 135 | 70 |

Level 5 was slower there, before empty tiles and unchanged bands were passed over. Its stage is about eight tasks in a row on each partition. In large runs such a task takes 11 ms by either method,
and two runs of 100,000 played as one cost about as much as one.

## What it costs

**Without vector registers, a cell of level 5 is slower than it was,** since a tile takes more steps than its changed entries did. In the three sizes of run, the largest takes 312, 124 and 50 ms with a small node's compiler, against 222, 56 and 25.
With the optimizing compiler but no vector module, as `Embedded` may have, it takes 219, 81 and 37, against 97, 22 and 14. A plain loop that skipped the rows which a middle cannot lower gained nothing. A rule cannot ask what its processor has.

A shift is relative. If a parent's copy of a clique is ever wrong, because a parked change was discarded or a loss of data accepted, it now stays wrong. Before, each entry came right when it next changed,
and the others stayed wrong. Either way only a release mends the index.

## A bug on the way

The first version bounded a changed leg by its new times, so the test missed a slower road whose bound had passed the tile's longest time. Only the replay's checksum showed it: three wrong times in 60 cells after three runs,
in a strip of one vertex. `WideRepairTest` compares every time with a fresh build, and failed on its second seed.

## Also tried, or left

| | Result |
|---|---|
| Touching a child's 32 rows before copying them | No clear gain: 56, 23 and 13 ms against 45, 26 and 9. |
| Room for the lesser times of half the legs, not a quarter | No change. |
| Tiles from 300 vertices | No change: chains of 116 and 63 ms against 116 and 59. |
| Tiles only from 1,250 | Level 5 took 326 ms in small runs, against 122. |
| Applying four equal steps of a patch at once | 3.1 to 4.6 ns a byte at level 9, against 4.2 to 5.3. Small cells' patches were slower in most runs, by up to half. Not kept. |
| Second differences in what is sent up | Not built. The patches in the same entry are now the larger part. |
| Fewer stages, by putting levels 10 and 11 in one partition | Not built. It would save a stage of 25 ms, and run two tasks of about that length one after the other. |
| Splitting a cell over partitions or threads | Not built. A task is now about as long as the stage that the first would add. |

What remains of the chain is mostly its ten stages, at a commit and two hops each.
