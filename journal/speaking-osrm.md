# Speaking OSRM

**Problem.** No existing client could talk to 0.4.0. Leaflet Routing Machine got 403, jsprit needed an adapter and 10,000 routes for its distances, and joining legs by
hand turned the car round at 47 of 98 stops.

The API is a layer over the lookups of `/v1`: `meridian.osrm` parses and writes, and `meridian.directions` finds stops' passages and manoeuvres.

## Going straight on at a stop

1. **Leave as the car came, leg by leg.** It is not the best route, since the better way to arrive depends on the next stop. So the search keeps the best plan for each
   way through each stop. That is four lookups a leg between points on segments.
2. **Fixing the direction is not enough.** The index lets a car turn round at any node, and most nodes only mark a bend. The car would go on for ten metres
   and swing round. An index over directed segments would prevent that, at over twice the vertices for every lookup and repair, so it was not built.
3. **Chosen:** where a route does swing round, the car is walked to the next junction, and back from the finish to the last one, and the index joins the two.

`ItineraryTest` compares this with a plain search over directed segments. It found two mistakes at once. A route that had to swing round competed on time with proper ones.
And a joined route could still swing round, where a two-way road becomes one-way. Such drives now count against a plan before its time does.

A car still turns round at a junction for nothing, where a driver might rather go round the block. Through 500 random stops it turned at the stop itself 37 times
in Monaco and 36 in Utrecht, each time at the last node of a dead end.

## Stops at the map's edge

A stop on a scrap of road first had two candidates: where trips to it finish, and where trips from it start. The guess was that one of them would serve both. But
beside a dual carriageway that the extract cuts, the first leads off the map and the second comes from outside it. Of 1,500 random requests, 22 in Monaco and 28 in Utrecht got
`NoRoute`. Such a stop now moves to a road that is connected both ways, and none does.

A table keeps both points, so that each cell is its pair's route. So jsprit's tour of 99 stops, drawn evenly over each map's box, took as long as its route in Andorra, and 6% and 10% less in Monaco and Utrecht.
In routes through 500 such stops, every leg that differed from its cell had a stop that had moved.

## Smaller choices

- Durations keep their milliseconds. OSRM rounds to tenths, but then steps, legs, tables and `/v1` would not agree exactly.
- OSRM ignores the profile's name, so we do too, except that `foot` and the like are refused rather than given a car's route. `exclude` is refused for the same reason.
- A polyline may hold `?`, and some clients do not escape it. The query therefore starts after the closing bracket.
- Another site's page is judged by what the route needs of its caller, not by the method, so `POST /v1/table` is open to it and no write is. An error is readable too, or the page could not tell `NoRoute` from an outage.

## Speed

These are one client's waits between random places, with the node, the service and the client on six shared cores of a busy AMD EPYC. Routes are medians from `wrk` with `stale=ok`.
Tables are from `curl`: the median of five, and one run of the largest.

| Request | Utrecht, 64,000 edges | Generated, 10 million edges |
|---|--:|--:|
| `/v1/route` with its geometry, to compare | 0.22 ms | 0.76 ms |
| `route` with `overview=full` | 0.25 ms | 1.3 ms |
| `route` with steps | 0.49 ms | 1.7 ms |
| The same through five stops | 1.8 ms | 7.6 ms |
| `nearest`, three segments | 0.10 ms | 0.10 ms |
| `table` of 100 by 100; with distances | 30; 105 ms | 33; 200 ms |
| 1,000 by 1,000 | 0.24; 0.44 s | 0.27; 1.3 s |
| 5,000 by 5,000 | 2.1; 3.7 s | 3.0; 10 s |

A regional service gives the same answers, but fetches the other regions' cells that a request needs. A route across the larger map then takes about 40 ms.

Those figures were taken at a load average of 20 to 45 on 32 cores. A later run at 70, partly beside a load of the same map, was mostly two to seven times slower for routes, and is left out.

For a route with steps on 10 million edges, the lookup had 36% of the samples, finding the manoeuvres 22%, and writing them 13%.
Keeping the last cell's rows at hand along the route was tried. Reading the junctions stayed at 18% of the samples, so it was dropped.

A regional service does not pass these requests on, and fetches what it lacks. With two regions on that map, 1,320 of 1,320 answers equalled a whole service's. The median wait was 41 ms with
steps. In the later run it was 45 ms, against 34 for `/v1/route` with a geometry, and a table of 200 by 200 with distances took 6.2 s against a whole service's 0.5 s.
Errands for the junctions along a path would be the next thing to try.
