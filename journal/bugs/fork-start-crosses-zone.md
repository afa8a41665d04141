# A trip from an open junction crossed a zone that it did not touch

**Found by** an outside test of Meridian on real processes, by a model.

**How it showed.** An open one-way street led from a junction only to a zone. Trips from the junction took it and crossed the zone,
while those from a metre earlier went round. No release had this.

**Cause.** For the sake of [trips that start partway along that street](position-before-zone-has-no-route.md), every trip from the
junction began as leaving. So did a car that had just come out of another zone there.

**Fix.** Such a junction has a copy of its own for starts partway along its segments (`Copy.PARTWAY`). Any other car that takes an
open road from a node that leads to the network is through traffic.

**Cost.** One more vertex at each such junction. In the tester's 200 random towns, crossings between nodes of the main network fell
from 104 in about 25 towns to 11 in four.

**The 11 are no crossings.** The tester took as the main network the largest set of nodes that one node can reach and be reached
from. With bollards and restrictions that is no network: a bollard reaches both its sides, and they do not reach each other. In
the trip that was traced in each of the four towns, the start or the end lies behind a zone, and the zone is the way between it
and the main network. An open road joins the two ends as well, but not by way of that network.

**A trip from a zone's mouth may cross the zone.** Its start is a node of the destination-only road, so it uses that road to leave
the start, as does a trip from a centimetre further in. That was left so, and the manual now says it.

**Test.** `MapRulesTest.aTripFromAForkKeepsOutOfAZoneThatOnlyTripsFromItsStreetNeed`, and `RandomZonesTest`.
