# Streets beside the index

**Problem.** Tried as a navigation company would try it, 0.4.0 gave a driver no directions and took no speeds by way id. It had thrown away all that
a map says of a road but its time. Four traffic lights added nothing, mud equalled asphalt, a route crossed a car park to skip a queue, and in Monaco
trips began in tunnels.

## Where the names go

Only the last of these was built. The others were dropped on reading the code.

| Option | Why not, or why |
|---|---|
| More fields in `Places` | Every lookup with a path would decode and cache them, and 0.4.0's records may not change. |
| A way's number for each slot of a cell's edges | It is the smallest. But a new edge renumbers the slots, so a rule would have to rewrite the row. And the edges at a node of a cut lie in several lower cells, while counting a roundabout's exits needs them all. |
| **For each node, an arm for each segment at it** | A junction is whole in its node's cell, and traffic never touches the row. A two-way segment has two arms, as it has two edges. |

An arm names a neighbour in another cell by its id. The vertex's name would save a lookup, but a loader that builds the top of a shared load does not know
the names that other loaders gave. Each arm stores its bearing instead, so directions read no cell off the route.

The pages from ways to nodes are never more than the pages of ids, and share their keys. So rosters, and the rule that erases a map's keys, needed no new list.
They hold node ids, so a row by way id becomes ordinary rows by node pairs. A bit in the catalog's mark says that a map has both tables.

A rule had at most four inputs, and deleting a cell used all four. A second rule now deletes the streets. Its tuple is as large as the one that it replaces,
so a full space can still be cleared. Rules later gained a fifth input, which went to the rows for expiry.

| Stored bytes | Utrecht | Generated, 10 million edges |
|---|--:|--:|
| The index without these | 3.99 MB | 401 MB |
| `Streets` | 0.60 MB | 76 MB |
| `WayPage` | 0.26 MB | 17 MB |

That is 22 to 23% more. In a service the larger map's streets decode to about 240 MB, by a count of their arrays, and its whole cache was 865 MiB.
Folding each bearing into its arm would save about 40 MB of that, and was not tried. Other graphs have neither table.

## Tunnels

Ferries are kept from snapping by a flag on a copy of each node. A label has no free flag, and copies would widen each cut that crosses a tunnel. So the snapper asks the
`Streets` row, and only for a segment that is near. That also lets a request with a bearing snap into a tunnel, since it is from a moving car.
A passage through a building counts as no tunnel.

## Lights, surfaces and car parks

A light adds 5 s to the loaded weight of the segment before it. A cost on the node would need a copy of it, and would be counted twice under a live speed, which
includes the wait. We have no ground truth for the 5 s or for the surfaces' speeds. They are low because 0.4.0's times were already 9 to 14% above GraphHopper's.

| Time over 0.4.0's, on 1,000 random pairs | p10 | Median | p90 | Routes lost |
|---|--:|--:|--:|--:|
| Monaco | 1.000 | 1.000 | 1.012 | 0 |
| Andorra | 1.000 | 1.000 | 1.003 | 0 |
| Utrecht | 1.027 | 1.081 | 1.173 | 0 |

Parking aisles are destination-only zones, which reuses a mechanism that holds under any traffic. A penalty would lose to a long enough queue.
Driveways are left open, since each zone's nodes need copies. `scripts/check-routes.py` then faulted 5, 6 and 12 of 2,000 routes on those maps, since it did not count aisles as
zones. Once it had the rule, it faulted none.

The side of driving is tagged on countries' borders, which an extract lacks. Always saying `right` would put a British car's kerb on the wrong side, so the nearby roundabouts' direction decides.
That is tested only on a made-up map.
