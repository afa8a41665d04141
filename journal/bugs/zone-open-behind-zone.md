# Behind a restricted ferry, destination-only roads carried through traffic

**Found by** an outside test of Meridian's maps and files, by a model.

**How it showed.** On an island whose ferry was for customers, a route between two open roads took a destination-only short cut.

**Cause.** Each part of a map had one open network, the largest. A car behind a zone was leaving or arriving throughout, and those
may take any road.

**Fix.** The same splitting is done again for the networks behind it; see [Zones behind zones](../zones-behind-zones.md).

**Cost.** The map must be loaded again. It stops at four networks in a row, which the manual states.

**Test.** `MapRulesTest.aZoneBehindAnotherCarriesNoThroughTraffic`.
