# An index that absorbs new edges, and heals

## The problem

A new edge between distant places lifts its far end to the lowest cell above both ends, and widens every cell between.
That was for good: after 10,000 such edges had been reset, the upper cells were still open, and lookups eight times slower.

## Healing

| Option | Verdict |
|---|---|
| Load the map again in the background | Not built. It takes minutes and room for two maps. |
| Find out from its edges whether a vertex must stay lifted | Not possible: the edges are kept in other subtrees. |
| **Each cell notes why it has lifted a vertex** | Kept. A reset removes the edge, and takes its reason back along the same channels, so it cannot overtake it. |

A cell's structure follows from its edges and its lifted vertices alone, so once all are reset, each `Shape` is the loaded
one byte for byte. `HealingTest` checks that with tasks in random order. Only `reset` removes an edge; a closure leaves
it in place, since it is likely to open again. Vertices that an older release lifted have no reasons, and stay.

## Absorbing

Dense elimination made wide cells cheaper, so the first try raised the limit on a cell's triangles from 150 to 400 million.
That also closed three more cells of a grid at its load, and took its longest task from about 50 ms to 115. Now only a
cell that is closed already may grow, to 500 million. With the limit at 400, 10 million edges and 1,000 distant ones added left
every cell closed, and a lookup across the country at 0.2 ms; 10,000 opened the top two levels, at 2 ms.

One run on 50 million edges, with three nodes on a virtual machine of 8 cores and the service on another, at 40,000
updates and 2,000 lookups a second. From second 50, a hundred edges a second arrived for five minutes, one in a hundred across
the map and taking 1 to 10 minutes. At second 360 all 30,000 were reset within two seconds. No answer was checked in this
run. Each figure is the median of the seconds' p99, in ms:

| Seconds | Freshness | Acknowledgements | Lookups |
|---|--:|--:|--:|
| 0 to 50 | 188 | 46 | 12 |
| 50 to 110 | 264 | 64 | 17 |
| 170 to 230 | 411 | 93 | 14 |
| 290 to 350 | 528 | 109 | 14 |
| 360 to 380, the reset | 6,406 | 2,331 | 115 |
| 400 to 420 | 345 | 79 | 12 |

Lookups no longer suffer, but two things remain. Each long edge rebuilds and stores about a dozen whole cells, which is the likely
reason that acknowledgements pass 100 ms on this machine. And a mass reset rebuilds every cell that it touches in one run: this one
held traffic up for 12 s, refused 1.5 s of it as busy, and left each node a gigabyte larger.
