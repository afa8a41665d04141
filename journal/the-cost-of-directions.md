# The cost of directions

## The problem

A route with steps cost about 25 lookups of the main job, and `overview=false` as much as a full geometry. The aim was half of OSRM's processor time.
The first round had no build of OSRM, and left tables alone. [The second](#beside-osrm) has both.

## Where the time went

| Share of a route with steps | Cause | Change |
|---|---|---|
| 28% in seeing the roads at each node | Every node and neighbour was found again by its id, in two binary searches, to ask whether they are twins. The route's own road was judged too, and then dropped. | A junction's row already names its neighbours in the same cell. The last cell's rows stay at hand. |
| 10% in choosing manoeuvres | Streams and a sort at every junction, though at most nothing is said | Loops that end early, and a sort only at ramps |
| 15% in writing | A generator's checks for each of some thousand values, and a `BigDecimal` for each number | `Reply` writes bytes. Jackson still writes any text that needs an escape. |
| A few percent | A piece's length was worked out up to four times, each with a cosine. | It is kept. |

**`overview=false`** takes its distance from [the lengths that lookups keep](the-cost-of-a-position.md). But a waypoint has the name of the street by which the route leaves it, which only the path says.
So `Outline` lists the names of all the segments that the trip could drive there. If they are one name, it needs no path. If not, or with bearings, via points or regions, the path is found as before.
Its distance would differ from the path's only if a loop of roads with no time at all were on the best route, as that of `/v1/route` may.

## Measured

µs of the service's processor time for a request with `stale=ok`, from `wrk` on two connections. The two builds took turns on six reserved cores, three times. The changes were timed only together.
Utrecht's places are random; those of the generated map, of 5 million edges, are the main job's pairs.

| | Utrecht before | After | Generated, before | After |
|---|---|---|---|---|
| With steps, 10 to 12 KB | 1,003; 997; 959 | 587; 612; 609 | 1,209; 1,205; 1,180 | 804; 857; 815 |
| Full geometry | 273; 366; 364 | 248; 271; 343 | 414; 519; 501 | 375; 418; 475 |
| `overview=false` | 262; 259; 344 | 148; 135; 152 | 403; 404; 532 | 191; 175; 193 |

Both builds gave the same bytes for 14,502 requests of nine kinds on those maps. For 9,002 of them traffic had closed, retimed and added roads along the routes.

## What is left

| Share, on the generated map | With steps | Geometry | |
|---|--:|--:|---|
| Snapping and the search | 12% | 21% | |
| The path | 14% | 27% | It is found by [trying triangles](what-a-lookup-still-costs.md). |
| Turns and manoeuvres | 24% | | |
| Writing steps | 16% | | |

Keeping each turn's manoeuvre and its intersection's JSON with the cell would take most of those last two, and leave about 500 µs. It was not built. It needs room in the cache for each pair of arms,
and a turn also depends on the car's copy and on segments that traffic has added.

A table of 100 by 100 with distances has no large part: 26% is snapping its places and finding their segments, 24% is lengths, and 12% is settling cells. Times and distances are two passes over the same rows.

## Beside OSRM

OSRM 6.0.0 was built from its source with GCC 12, without link-time optimization, and ran its car profile with contraction hierarchies. Those took 20 minutes to make for the generated map, at low priority.
Its profile differs from Meridian's, so the routes are not all the same. `tools/compare-osrm.py` has the servers take turns of 2 s. The machine was crowded throughout, so only figures of one row and one map compare.

### Each change

The first five were timed together, in two turns.

| Change | Share of the time before, in a profile |
|---|---|
| A table's rows were worked out once for each matrix. The later matrices' text now waits, up to 8 MB. | About a sixth of 1,000 by 1,000, by estimate |
| A cell was settled whole, though only the vertices above its targets matter. | 19% of Utrecht's 10 by 10, and 5% afterwards |
| A product found the least costs, and a second pass their entrances. One loop does both. | 14% of Utrecht's 1,000 by 1,000, with the times' own pass; then 8% |
| Eight digits are worked out at once in a word. | 13% of that table; then 10% of the shorter time |
| A node with no third road is not looked round. | Looking round was 8% of a route with steps, and then 6% |

| With `stale=ok` | Utrecht before | After | Generated, before | After |
|---|---|---|---|---|
| Steps, µs | 636, 604 | 600, 616 | 1,645; 1,553 | 1,525; 1,384 |
| 10 by 10, ms of waiting | 3.0, 2.8 | 2.5, 2.2 | 6.0, 5.6 | 4.4, 3.8 |
| 100 by 100 | 24.7, 24.3 | 17.8, 18.0 | 62.5, 60.9 | 38.4, 43.1 |
| 1,000 by 1,000 | 516, 607 | 336, 372 | 1,205; 1,322 | 816, 790 |

**Kept paths** (`KeptPaths`). Unpacking was a fifth of a route with geometry on Utrecht, and two fifths on the generated map. A run now keeps the paths of its upper arcs.
With some iterators taken out of the writing, that took Utrecht's from 235, 215 and 204 µs to 183, 172 and 144, and its steps from 647, 650 and 692 to 666, 558 and 633.
Lengths outlive their run, but paths do not: among equally fast routes, two services would then give different ones for the same run. A run keeps none in its first second, so the main job pays nothing and gains nothing.
**A benchmark without traffic flatters this,** and so do its 3,000 places. A feed that sends a batch each minute comes near it.

**Keeping the lengths of leaves' arcs for tables gained nothing:** 17.0, 16.1 and 16.7 ms, for 16.2, 16.7 and 16.4. It is in "Keep a lasting run's upper paths and a table's leaf lengths, and write steps without iterators".

The builds gave the same bytes for 3,051 requests of ten kinds on Utrecht, and, before the kept paths, for 1,221 on the generated map. Neither had traffic.

### The result

These requests are [fresh](fresh-without-a-run.md), and the node's time counts. Routes are µs of processor time, and tables ms of waiting.

| | Utrecht | OSRM | Ratio | Generated | OSRM | Ratio |
|---|---|---|--:|---|---|--:|
| Steps | 569, 545, 552 | 1,030; 1,020; 1,053 | **0.54** | 1,218; 1,187; 1,177 | 2,688; 2,752; 2,521 | 0.44 |
| Geometry | 222, 256, 224 | 429, 426, 445 | **0.52** | 447, 485, 415 | 1,359; 1,402; 1,377 | 0.32 |
| `overview=false` | 190, 205, 210 | 437, 402, 458 | 0.47 | 224, 224, 235 | 1,292; 1,300; 1,302 | 0.17 |
| 10 by 10 | 3.0, 3.2, 3.1 | 2.4, 2.3, 2.3 | **1.35** | 5.3, 5.2, 5.2 | 11.1, 11.2, 11.6 | 0.46 |
| 100 by 100 | 22.0, 21.7, 22.1 | 21.8, 21.0, 21.3 | **1.03** | 54.0, 53.3, 53.6 | 121, 121, 117 | 0.44 |
| 1,000 by 1,000 | 358, 391, 383 | 602, 708, 650 | **0.59** | 890, 702, 1,006 | 1,988; 1,929; 1,968 | 0.45 |

Utrecht's tables had been timed once before, after a shorter warm-up, at ratios of 1.46, 1.10 and 0.62. Its fresh routes had cost 1.4 to 1.6 times OSRM's at the start.

**Half is met on the generated map, and missed on the real one.** A generated map has little hierarchy for OSRM to find, so Utrecht is the fairer test. What stands in the way there:

| | Share | |
|---|--:|---|
| Steps: turns and manoeuvres | 25% | No method in them has over 1.1%. Keeping each turn with its cell is still not built. |
| Steps: writing | 15% | |
| 100 by 100: lengths | 33% | OSRM stores a length with each arc. Here that would double what traffic rewrites. |
| 100 by 100: snapping, and the places' segments | 25% | Each place is snapped twice, as a start and as a finish. |
| 10 by 10: freshness | 0.8 ms | A lone caller has nobody to share its question with. |

Rows are independent, so several threads would halve the wait for a large table at once. That saves no work, and was not built.
