# A second one-way road into a zone opens it to through traffic

**Found** by an outside test of [the fix for one-way forks](one-way-fork-opens-zone.md), by a model. It is older than that fix.

**It shows** in a part of a map with only one-way roads, where two separate ones meet one zone. A trip along the shorter cuts through the zone.

**Cause,** by reading. `OpenNetworks.addLargest` makes a network of only the largest weak part of the open roads, so `OneWayTraffic` never guards the other.

**Fix.** [The fewest zones](../fewest-zones.md) needs no network to guard a road. The map must be loaded again.

**Test.** `MapRulesTest.aSecondOneWayRoadOpensNoZone`, and `FewestZonesTest`.
