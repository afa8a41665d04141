# Positions that stay put

## The problem

An outside test of navigation, by a model, found three wrong answers in 0.4.0.

| What | Cause |
|---|---|
| A table's diagonal was up to 501 s, in 9 of 20 tables of Utrecht. | Once any pair lacked a route, every place on a scrap of road was snapped again. A start and a finish move to different points. |
| A third place turned a pair's 27 s into 0. | The same: one decision served the whole request. |
| Closing a house's only road cut its time from 208 s to 64 s. | Snapping passed over closed segments, up to the radius of 10 km. |

All three have one cause: where a position lay depended on live routes. Reading showed a fourth form. A closure between two places on one scrap left them without a route, so both moved to the network, and their time fell.

## Options

| Option | Verdict |
|---|---|
| Keep a cell's first time where it has one, and snap again only for the rest | It mends tables, but the fourth form stays, since live routes still decide. |
| One point for each position, always on a connected network | The simplest, and about what GraphHopper gets by dropping small networks. Two houses on an island of under 1,000 nodes would be 0 s apart, on the mainland. A car on a motorway that enters the extract would start in some street. |
| The same, but only within a few hundred metres | Two houses on one lane can fall on either side of the bound, and are then unreachable from each other. |
| Move off a closed segment to a road that is about as near | A street that is 2 m farther can be minutes nearer by car, so the closure still shortens the trip. Taking the best of all such roads at all times would be monotone, but sends trips onto overpasses. |
| **Two fixed points for each end; the pair chooses by the roads that exist** | Kept. |

## The design

A `TripEnd` is worked out from one place, its radius and its end of the trip. It has the nearest point of any loaded road. If that is on a scrap, it also has the
nearest point of a connected network, and the scrap's vertices. A pair keeps its nearest points if one's scrap holds the other, and otherwise takes the points on the network.

The index has no times without closures, so it cannot say whether a road exists. A `Scrap` is therefore a plain flood over the cells' edges, closed ones included.
It is small by definition: a start with no way out can reach only vertices that the loader has flagged likewise. It stops at the first vertex without that flag, which is how an added segment or a ferry joins a scrap to the network.

Nothing here depends on a weight or a closure but the `closed` mark. So points can be cached for as long as no segment is added or removed.

## Measured

A service of 0.4.0 and one of this build shared one space on a 0.4.0 node. Each map had three tables of 30 places, about half of them on or beside scraps. Then the roads at some ends were closed, with one in 200 of the rest.

| Of 2,700 pairs; 0.4.0 / now | Monaco | Andorra | Utrecht |
|---|--:|--:|--:|
| Cells that differ from their route | 107 / 0 | 124 / 0 | 56 / 0 |
| Diagonal cells above 0, of 90 | 14 / 0 | 8 / 0 | 29 / 0 |
| Trips that the closures shortened | 122 / 0 | 37 / 0 | 382 / 0 |
| Routes that differ between the two, before the closures | 0 | 0 | 0 |

`RandomPositionsTest` holds the same on random maps, and checks the flood against the index's own search. It passed 1,500 seeds, and keeps 40.

## Scraps and the cut

The same test found that snapping slowed as scraps multiplied: 53 to 54 ms of processor for a route beside 6,400 lanes that were cut off, and about 2 ms with them joined. The loader dealt separate parts to cells by size alone,
so each cell of scraps had a box as wide as the map. Where no part has over an eighth of the vertices, it now divides them by position. The same test then gave 2.5 ms and 2.3 ms, on a busy machine. A map gains this with its next load or release.

## Wrong guesses

- Ties first went to the connected road, as in 0.4.0. "Connected" differs for a start and a finish, so a tie could give one position two nearest points. Ties now go by ids.
- A point along a segment was taken to be nearer than its nodes. After rounding to millionths of a degree it may not be, and the node then won without that segment's closure being seen. The property test found it at seed 38.

## Costs

- A car whose position lies on a closed segment has no route, even if an open street is a metre farther. So has one on a segment whose speed is 0. The reply says so, and the caller can move it.
- A trip to a yard may still end at one point and the next trip start at another, if one-way roads lead in and out. The replies give both points.
