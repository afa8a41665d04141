# A part made only of one-way roads and zones cut off trips

**Found by** reading, by a model, and then shown on real processes.

**How it showed.** A separate part had one one-way road, and a zone that met it twice. A trip to a node further back along the road needs that zone, and had no route.

**Cause.** Where no open road leads back anywhere, `OpenNetworks` ignores direction to find a network. A car may not return to a network through a zone,
which is harmless only if open roads lead to all of its nodes.

**Fix.** In such a network, a node that only a zone leads to from one of the network's own mouths counts as lying behind the zone. Any other node
that a car could reach through a zone, it can reach by open roads from where it entered. So no loaded road's trip is lost.

| Considered | Why not |
|---|---|
| No network in such a part | Through traffic would take every zone along a one-way road. |
| A single node as the network | Trips that start beyond it would take the later zones. |

**Cost.** Two searches of the part for each such mouth. It let cars take zones that they did not need, which was [mended later](one-way-fork-opens-zone.md). A segment that traffic adds into the zone makes a mouth that the load did not know, and a trip that needs it may still have no route.
Maps must be loaded again.

**Test.** `RandomZonesTest.nothingIsCutOffWhereNoOpenRoadLeadsBack` and `MapRulesTest.aOneWayRoadKeepsToItselfButItsZonesLeadBack`.
