# A second one-way road into a zone opens it to through traffic (open)

**Found** by an outside test of [the fix for one-way forks](one-way-fork-opens-zone.md), by a model. It is older than that fix.

**It shows** in a part of a map with only one-way roads, where two separate ones meet one zone. A trip along the shorter cuts through the zone.

**Cause,** by reading. `OpenNetworks.addLargest` makes a network of only the largest weak part of the open roads, so `OneWayTraffic` never guards the other.

**Not tried,** for lack of time before the release.

**Test.** `tools/known-issues/second-one-way-source-opens-zone.py`, which is expected to fail.
