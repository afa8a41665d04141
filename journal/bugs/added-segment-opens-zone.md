# An added segment sent through traffic across a zone

**Found by** an outside test of Meridian on real processes, by a model.

**How it showed.** A one-way street out of a zone was opened the other way with `add=true`, or a segment was added inside the zone.
Trips between two open roads then crossed the zone.

**Cause.** An added segment ended at the copy for through traffic only where loaded roads had made one. Elsewhere it ended where
trips begin, and there a car is leaving and may cross any zone. It also let an arriving car out onto the network.

**Fix.** The segment is an open road, so a car keeps its phase along it. The load gives each node a copy for each phase that may
come there (`Copy.ENTRY`), and labels say which phase a copy is of. An arriving car has no entry to a node of the network. A car
from a separate part of the map (`Copy.APART`) counts as leaving, or an island joined to a zone would stay cut off.

Sending through traffic to the arriving copy would save a vertex a node. But then two added segments could not make a way
through open roads that lay behind a zone.

**Cost.** The map must be loaded again; until then added segments have the edges that they had, so `reset` finds them. With
[fork-start-crosses-zone](fork-start-crosses-zone.md), Monaco grows from 18,243 vertices to 18,857, and Andorra stays at 16,696.
On a map with zones, a large part that no road joins to the largest has two vertices a node.

That left zones behind other zones, and separate parts of the map, to
[added-segment-opens-nested-zone](added-segment-opens-nested-zone.md), which also replaced these flags.

**Test.** `MapRulesTest.aSegmentAddedInOrBesideAZoneServesOnlyTheTripsThatNeedTheZone` and the three after it. `RandomZonesTest`
adds segments to 200 towns, and compares every pair of nodes with searches that allow every zone, and none.
