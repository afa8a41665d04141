# The cost of directions

## The problem

A route with steps cost about 25 lookups of the main job, and `overview=false` as much as a full geometry. The aim was half of OSRM's processor time.
**That comparison was not made,** since no build of OSRM was at hand. Tables were profiled and not changed.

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
