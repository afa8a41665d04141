# Pricing growth and searches in bytes

Meridian priced its work by count, at a road map's sizes: a climb was 30 KB, a table 40 MiB, a set nothing, and an edge one of 3,000.
Seven bugs came of that: [reach-pages-mix](bugs/reach-pages-mix.md), [many-sets-wedge](bugs/many-sets-wedge.md), [known-H2](bugs/known-H2.md),
[edge-limit-says-retry](bugs/edge-limit-says-retry.md), [table-kills-service](bugs/table-kills-service.md),
[origins-kill-service](bugs/origins-kill-service.md) and [known-C2](bugs/known-C2.md).

## A write is judged by its run

`Growth` follows a request's new edges and sets up the tree, as the rules will, and counts for each cell the vertices, edges and reasons
that it gains. `CellSize` turns those into bytes stored and bytes held by the task. `NodeRooms` compares them, partition by partition, with
what each node says. `GrowthBudget` adds the counts of the requests that are under way, and not their bytes, since a clique grows as a square.
Traffic on known edges has no growth, and asks nobody.

Estimates beside what one run stored, in the interpreter, in MB:

| Request | Grid of 10,000 vertices | Roads of a million edges |
|---|--:|--:|
| 100 far edges | 1.3 / 0.6 | 1.8 / 0.8 |
| 1,000 | 17 / 11 | 24 / 15 |
| 2,000 and 2,900 | 41 / 22 | 77 / 19 |
| 10,000 | 116 / 2.6 | 258 / 109 |
| 2,000 sets of two | 18 / 9.5 | 21 / 10 |

A cell that opens gives its cliques up, but the order of tasks may first take it through its largest closed size, so the estimate assumes that.

**What failed on the way.** 2,000 edges on the grid fitted a node of 300 MB by every estimate, and still ended in an `OutOfMemoryError`.
Tasks ran in post-order, so each leaf's lifts had the earlier subtrees rebuilt again, and the root gathered every clique that they had sent:
110 MB of changes for 22 MB of growth. Lifts and new shapes now wait for all other work and go level by level, which makes that 18 MB.

Sets spread over a grid still parked a task on such a node, in five runs of six. Each set is a row of a cell's dense matrices, and also a column that nothing
uses, so 3,000 sets took some 40 MB in each task. A cell that has many more sets than vertices is now eliminated row by row.

A limit of 1.5 million entries in a cell held, but its runs took 4 to 5 s on a loaded machine, so it is a million.

## A service's searches

- A climb that enters an open cell keeps labels only for the vertices at which it came in. It had one for every vertex of the cell.
- Kept climbs, a table's targets and kept reach sets are bounded in bytes.
- `SearchRoom` lends the arrays and labels of searches in open cells. Without it, 300 routes at once ended a service that had survived the rest.
- In a small heap ZGC gives an array of over 256 KB a page of 2 MB. Seven reach sets of 1 MB were charged 7 MB and took 28, so `HeapArrays` rounds.

## What is left

- Two services, or a service and another space, can each count on the same room. The estimate's slack and the spare room are all that covers that.
- A write whose outcome is unknown stops counting until its run shows it.
- Resets are never refused, though resetting some of many edges can close cells at their widest, which takes room. So can times that outgrow ints.
- Lifts that arrive from other partitions in many batches can still have a cell rebuilt several times in a run.
