# Repairs in a square

**Problem.** The rule was 25 of the 44 µs that an update cost the nodes (10 million edges, 40,000 updates a second), and elimination 16 of those.
A cell of level 1 has 62 vertices and 11,000 triangles, which is 2 µs of vector arithmetic, but took 35. It made 140 calls of `Vectors.minPlus` on rows of two or three vectors, and listed and checked the terms of each.
A leaf redid all its 2,200 triangles, one at a time, for four changed edges.

## The design

**One call eliminates a whole cell.** `Vectors.minPlusEliminate` is Gaussian elimination with min and plus, in a plain square matrix. It needs no structure: it passes over the rows that reach none of four pivots.
With one row for each vertex, entering a child's clique also needs no sorting and no second layout for the way back.

**A leaf is repaired in two parts.** Its vertices go fewest neighbours first, so its last 48 have three quarters of the triangles, and a change nearly always reaches them.
The earlier ones have two to five arcs each, and a change reaches few. So only their stale rows are redone, by `Elimination`. Their stored arcs then enter the square. `Triangles` is deleted.

| The leaf's last | 32 | 48 | 64 | 80 |
|---|--:|--:|--:|--:|
| Triangles outside them, of 2,288 | 1,062 | 562 | 350 | 232 |

## Measured

Elimination alone, with all rows stale, on cells of 10 million edges. Best of 25 passes on busy cores, in µs a cell:

| Level | 0 | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|--:|
| Before | 25 | 35 | 100 | 351 | 1,434 | 1,733 |
| In a square | 20 | 21 | 61 | 237 | 942 | 1,249 |

The whole rule in `Survey`, on 2 million edges in runs of 1,500, side by side on busy cores:

| µs | A leaf | Level 1 | Level 2 | An update |
|---|--:|--:|--:|--:|
| Before | 63.6 | 85.2 | 172.7 | 30.5 |
| Squares, with all of a leaf's other triangles redone | 51.7 | 61.7 | 129.1 | 23.2 |
| **And only its stale rows** | 45.2 | 59.7 | 129.1 | 21.9 |
| The same with a square of 32 | 46.0 | | | 22.1 |

All rows have the [first form of patches](patches-in-columns.md).

## Large cells

Cells of over 512 vertices at first stayed with `Dense`, whose bands and tiles had been built for them. A trial showed the square as fast even there, and three changes made it twice as fast.
So `Dense` is deleted too; it is in history before "Eliminate every cell in a square". These are cells of a grid of 4 million edges, with all rows stale, in ms. Each kernel ran in turn with `Dense`:

| Vertices | 300 to 399 | 600 to 699 | 900 to 999 | 1,300 to 1,399 |
|---|--:|--:|--:|--:|
| The first kernel, and `Dense` | 0.66, 1.02 | 4.3, 6.3 | 20.6, 21.5 | 48, 53 |
| Two vectors in each pass over the rows | 0.60, 1.05 | 3.9, 6.7 | 15.7, 22.0 | 43, 51 |
| And passing over columns that no pivot reaches | 0.50, 0.91 | 2.9, 5.6 | 11.0, 20.1 | 26, 37 |
| **And eight panels over a strip of columns at a time** | 0.54, 0.93 | 2.8, 5.6 | 8.8, 19.8 | 19, 38 |

The last two columns have two cells and one. 
**Where `WideRepair` takes over stays as it was.** On the top of 160 million edges, all tasks of a run of 11,000 took 174 ms with it and 161 with squares alone, and of a run of 4,000, 131 and 135.
Cells with a narrow boundary were up to twice as fast in a square, and those with a wide one up to 45% slower. Squares also send their parents more bytes. The widest cells of two billion edges were not tried.

## What failed, and what was not built

- The first kernel was one method with small helpers, and took **six times** as long as the old code. The compiler stopped inlining, and made an object of each vector. It is now small methods without helpers, and `KernelGarbageTest` covers it.
- Following single arcs all the way up was estimated, and not built. A leaf's task changes some 55 pairs of arcs. Each needs its lower triangles searched for and its upper ones checked, about 350 ns, which is 20 µs for what the square does in 8.
- **The guess that large cells need the old layout was wrong;** see below.
- The kernel's largest cost is its stores, which straddle cache lines, since Java cannot align an array.
