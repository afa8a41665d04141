# Cutting 17 million vertices in under a minute

## The problem

Task sizes, lookup times and stored bytes all follow from the cuts, and the whole load has five minutes. Files may have
no coordinates, ids in any order, rail links across the map and a hub with 200,000 edges.

## What was built

Inertial flow: line the vertices up along a direction, and find the least vertex cut between the first and last 30%.

- **Flow by steered depth-first rounds.** A round visits each vertex once, heads along the direction, and keeps every
  path that it finds. It needs one array, the vertex before each one on a path. Dinic's algorithm was not built; its
  phases each cost a whole search, and paths of many lengths need many phases.
- **The ends may be cut too.** With uncuttable ends, one rail link between them makes the flow infinite. This way it
  costs one vertex, and long links need no code of their own.
- **No order is stored for the inside of a cell.** Dissection stops at 256 vertices, and each cell orders its own by
  least degree. That code also runs in the rule when a new edge reshapes a cell.

New York comes out at 4.6 arcs and 29 triangles a vertex; the early study's order had 5.8 and 45.

## What went wrong

| 10 million generated edges | vertices in the root | triangles in the top two levels | cut and built, s |
|---|--:|--:|--:|
| with coordinates | 286 | 13 million | 7.3 |
| without, by plain breadth-first distances | 688 | 63 million | 16 |
| without, with long edges taken last | 293 | 17 million | 21 |
| shuffled ids, in the file's order | 286 | 13 million | 25 |
| shuffled ids, renumbered breadth first | 309 | 15 million | 9.7 |

Ten threads on a shared machine, one run each.

**Rail made distant places look close.** Without coordinates, directions are differences of hop counts from remote
vertices. One express link is one hop, so each "end" became a scatter of blobs around stations, and the cut went round
each blob. The search now crosses an edge between two of the 0.2% of vertices with the heaviest edges only when it has
nothing else to visit.

**Shuffled ids made every step a cache miss** until the pieces were small. One breadth-first renumbering at the start
removed most of that.

The first few cuts still run on four to sixteen threads, one for each direction, and take most of the time at 50
million edges. A multilevel method would be quicker; the load is far enough inside its limit that none was built.
