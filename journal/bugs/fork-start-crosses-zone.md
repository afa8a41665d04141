# A trip from an open junction crossed a zone that it did not touch

**Found by** an outside test of Meridian on real processes, by a model.

**How it showed.** An open one-way street led from a junction only to a zone. Trips from the junction took it and crossed the zone,
while those from a metre earlier went round. No release had this.

**Cause.** For the sake of [trips that start partway along that street](position-before-zone-has-no-route.md), every trip from the
junction began as leaving. So did a car that had just come out of another zone there.

**Fix.** Such a junction has a copy of its own for starts partway along its segments (`Copy.PARTWAY`). Any other car that takes an
open road from a node that leads to the network is through traffic.

**Cost.** One more vertex at each such junction. In the tester's 200 random towns, crossings between nodes of the main network fell
from 104 in about 25 towns to 11 in four at most. Those towns all have bollards, and the 11 were not explained.

**Test.** `MapRulesTest.aTripFromAForkKeepsOutOfAZoneThatOnlyTripsFromItsStreetNeed`, and `RandomZonesTest`.
