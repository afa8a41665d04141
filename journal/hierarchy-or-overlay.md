# A contraction hierarchy, computed cell by cell, in place of an overlay

## The problem

Any two of 17 million vertices need an exact route while 40,000 weights change each second. An early study compared two
indexes and favoured the multi-level overlay: it needs one task for each cell and one stage for each level, while a
customizable contraction hierarchy with a task per vertex needed 300 to 21,000 tuples an update and hundreds of stages.
The hierarchy's only merit was lookups about 30 times faster.

## What changed the comparison

The stages and tuples belonged to the task per vertex, not to the hierarchy. Eliminating a cell's vertices in (min, +)
leaves the times between its boundary vertices, which is the overlay's clique. So the hierarchy can use the overlay's
cells, tasks, stages and messages unchanged, as a multifrontal matrix solver does, and its arcs are a by-product of making
the clique. The two then differ only inside a task (elimination, or a search from each boundary vertex) and inside a
lookup (one pass over each ancestor, or a search with a queue).

Both were built on the same cells and tuples, and both matched Dijkstra on random graphs in random task order. The overlay
is commit 8b8b8cd (`Survey 50000000 overlay`), and ec3dbcf removes it. One thread, no cluster, the main job's traffic in
runs of 10,000 updates, on a shared machine; task times include decoding and encoding rows.

| | hierarchy, 50M edges | overlay, 50M | hierarchy, New York | overlay, New York |
|---|--:|--:|--:|--:|
| stored, MB | 2,660 | 1,567 | 39 | 23 |
| tasks per update | 0.36 | 0.36 | 0.10 | 0.10 |
| task time per update, µs | 26 | 136 | 8.9 | 20 |
| bytes changed per update | 532 | 252 | 118 | 54 |
| longest task, ms | 11 | 73 | not isolated | 3.6 |
| lookup, mean of the mix, µs | 40 | 195 | 11 | 127 |
| cross-country lookup, µs | 232 | 1,537 | 18 | 328 |

The overlay's lookups found times only; paths would have added searches inside cells. At 40,000 updates and 50,000
lookups a second the hierarchy needs 3 cores and the overlay 15. The overlay stores and logs about half as much, and
the patch format later made the log small for either ([patching-rows.md](patching-rows.md)). The hierarchy stays.

## Choices inside it

- **Rows are rebuilt, not adjusted.** A stale row is recomputed from the rows below it, and only a row that comes out
  different makes others stale. A slower road needs no record of which triangle gave a time, so there is none to store,
  log or get wrong. Paths find the triangle again, at 70 to 400 µs a path.
- **Origins store no trees.** An unlimited origin's tree changes almost everywhere every second. A single vertex is a
  pair lookup with a bound. A set is one more vertex that is never eliminated, so it took no new rule for its times.
- **Cells that decline keep their graph.** The first plan passed an uncontracted graph up to the root. For a grid of a
  million vertices that is an estimated 8 million arcs in one tuple, twice the limit. So an open cell keeps its edges and
  its children's cliques where they are, and the search walks between cells.
- **Cliques are dense matrices in rows of their own**, so a parent needs no map from a child's arcs to its own, and
  rewrites only the children that changed.

## Wrong guesses

- *"After one hop across a clique, a second across the same one gains nothing."* True for an overlay, and false here: an
  eliminated clique holds routes through the cell's own vertices only, not through other boundary vertices. Random graph
  679 gave 7 for 6.
- *"The compiler will vectorize a min-plus loop."* Not between two `int[]` at different offsets, which might overlap.
  Reading ints and accumulating longs fixes that, and also removes overflow: 0.18 ns an element on rows of 150, against
  0.60 without vectors and 1.05 through an index array. Folding four rows at once gave 0.14, too little for the code.
- *"Leaves dominate, being most of the data."* In a run of 10,000 updates, levels 0 to 3 each take about a fifth of the
  time. In a run of 3,000 the top three levels take the same 60 ms as in a run of 10,000, so short runs cost twice as
  much for each update.
