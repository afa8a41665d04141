# The fewest zones

This design replaced [Zones behind zones](zones-behind-zones.md) and [Phases by area](phases-by-area.md). It ended three known issues:
`added-detour-opens-zone`, `added-segment-opens-one-way-zone` and `second-one-way-source-opens-zone`.

## The problem

The old rule was that a car never comes back through a zone to a network that it has driven on. It depends on the set of networks that
a car has seen, and once traffic may join any two nodes, finding a route under it is NP-complete. Each round of testing found another hole,
and each fix added copies: five levels of networks, then 64 remembered junctions. The rule had to change.

**Invariant.** The best route crosses the fewest zones, and is the fastest of those. Between two places on one loaded network it crosses none.

## Design

A car is leaving, on an open road, or inside a zone that it entered from one. The only move from the third state to the second is an edge
between two copies of one node, with a reserved weight that stands for 2^50. Costs add up, so the hierarchy needs no new idea, and
nothing that the load works out can be made stale by an added segment. The rules changed in two lines: the methods that work in ints already gave
up at a negative weight other than -1, and `Times` already widened.

Penalties had been rejected twice, because they show in times and traffic erases them. This one is taken off before the reply, and a
row cannot name an edge within one node.

| Considered | Why not |
|---|---|
| A penalty that fits an int, with unchanged rules | A row may give a segment 2^31-1 ms, so a slow road would open a zone. |
| An index without crossings, and a search over zones' exits at lookup time | Every trip to a driveway behind a zone would need it, and reach sets one sweep for each crossing. |
| Count the zones that a route enters | It needs one copy fewer. But a trip within one zone would have to stay inside, however much faster the main road is. |
| Keep the ban on the main network in the graph, and count crossings elsewhere | It doubles the states again, and needs the old special cases for banned turns. An added segment can still bring an off-network car to any mouth, so the same cells would widen. |
| No ban at all | Closing a main road would send its traffic through the zone beside it. |

None of these was built. The ban is now a test on the answer: each copy's label names its strongly connected set of open states, and a route with
a crossing between two places that share one becomes "unreachable". Without closures such a pair always has an open route, so the ban cuts nothing off.

## What the first definition missed

**Two zones that meet across a main road.** By the plain definition they are one stretch, so a car drove the whole of the first to reach
an address in the second. The old `RandomZonesTest` showed it at its first seed, while the new search, written from the same definition, agreed with the
mistake. A zone now ends at a node of the largest network, or of one with 100 states. Ending it at every open road would have made routes count driveways.

**Sets of origins.** One source compares its members by cost. A depot on a service road behind a customers-only street has one crossing to everywhere, and would
have lost to any depot on the main network, an hour away.

| Considered | Why not, or why |
|---|---|
| Make crossings free while they lead towards the main network | A trip could leave an island by its zone and come back by an added segment. |
| A nearest-member search down the tree from the end | It is exact for routes, but a reach set would need a sweep for every member. |
| **The source holds the members on the main network, and the rest are searched singly** | Members of one network cross equally many zones, unless closures part them. The cost grows only with the rest. |

**Limits.** A best route may be slower than a worse one, so a search may not stop at an origin's limit. On a map with zones it climbs without a bound. A reach
set still skips a subtree whose boundary is all beyond the limit, since the start of a best route is a best route.

## Cost

Each pair is 0.4.0, then this design. The figures are medians from one process without a cluster, on a busy machine; lookups and repairs are the
thread's CPU time. Andorra has no zones and the same rows in both, so it shows the noise, which is up to half for lookups. "New York, zones" is the DIMACS graph as a map, with 5% of its
nodes in zones of 20, placed at random and so also on its main cuts.

| Map | Vertices | Most for a node | Cells in longs; of those above the leaves | Rows, MB | Read and build, s | Route, µs | Repair of 1,000 rows, ms |
|---|---|---|---|---|---|---|---|
| Andorra | 16,696, 16,696 | 3, 3 | 0 of 115 | 0.83, 0.83 | 0.36, 0.34 | 7.5, 5.3 | 7.2, 7.8 |
| Monaco | 20,208, 17,833 | 10, 4 | 5 of 102; 1 of 13 | 1.28, 1.02 | 0.57, 0.55 | 5.0, 8.3 | 6.4, 7.0 |
| Utrecht | 43,558, 39,214 | 14, 6 | 36 of 232; 8 of 29 | 3.16, 2.79 | 1.5, 1.5 | 7.2, 9.0 | 11.5, 10.1 |
| New York, zones | 333,638, 306,354 | 52, 4 | 908 of 1,744; 205 of 225 | 34.7, 41.6 | 8.5, 10.8 | 19.6, 25.7 | 63, 75 |
| New York, DIMACS | 264,346, 264,346 | 1, 1 | 0 of 1,744 | 23.95, 23.95 | 3.8, 2.6 | 16.6, 15.3 | 47.6, 46.7 |

An earlier round by the wall clock gave routes of 4.1 and 4.4 µs on Monaco, and 6.2 and 5.6 on Utrecht. The guess had been that repairs would be several times slower once the upper cells
were in longs. At these sizes the fewer copies nearly pay for it. **A country is not measured.** Its top cells would lose the dense and the incremental repair, which matter most there.

**Large sets pay most.** In 15 s of `meridian bench` on Utrecht, on real processes, a lookup from the set of 2,000 took 8.5 ms at the median beside 1.9 ms for the other lookups.
With 0.4.0 it took what they did. All 1,828 checked answers were right.

Of 50,000 random pairs of nodes, none got another time on Andorra or Monaco, and 35 on Utrecht. None of the 35 has both ends on one network, and none gained or lost its
route. 23 are slower, by up to 28%. On Monaco 50 routes cross a zone, and on Utrecht 186.

## Formats

No record changed, but 0.4.0 would take the reserved weight for a closed edge. So a map with zones loads only at level 5, and has its own mark in the catalog. Keeping the old
builder for level 4 would have kept 700 lines and their wrong answers. Other graphs have the same rows at either level.

A release of such a map deploys this build's rules before it writes a cell. At first they came after the switch, as for any release, so 0.4.0's rules applied
the traffic and origins that were carried over, and closed the crossings of the cells that they repaired. An outside test of the upgrade found 84 of 1,200 routes wrong.
The first test of a reload had missed it, because its one carried row repaired no crossing that a route needed.

An old map's labels do not say which roads are destination-only, so it cannot be mended in place. It rejects an added segment at a node that has copies, in a cell with any
zone's label. That also rejects a few harmless ones. `Entries` still decodes the old phases, so that a reset finds the edges that 0.4.0 added.

## Tests

`FewestZonesTest` compares routes, paths, tables, origins and reach sets with `ZoneSearch`, half of them through a regional service's tables. It failed for each of five planted bugs: a search
bounded by the limit, a reach set pruned by cost, one source for all members, no ban, and open cells that ignore crossings. It takes the loader's word for which network is the largest, and
accepts either answer where restrictions join two places both ways but by no round trip. 3,000 fresh towns passed, with the exception below left out.

## What stays open

- An old map [refuses](bugs/old-map-opens-zone.md) the trips that it would send through a zone, until it is reloaded.
- Where a segment takes 0 ms both ways, a tied path may drive it there and back, and so turn round in the middle of a road. Its time is right. `-Dmeridian.seed=1000675 -Dmeridian.towns=1`
  shows it. Unpacking drops a loop only if it returns to the same copy.
- A segment that is added inside a zone is an open road, so a trip that would have to go on in the zone before and after it now avoids it.
