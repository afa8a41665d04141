# Lookups from 500 origins ended a service

**Found by** an outside test of Meridian, by a model.

**How it showed.** One client asked for a route from each of 2,000 origins, on a graph without small cuts, within one run.

**Cause.** A run kept 2,048 climbs, at an assumed 30 KB each. Each had a label for every vertex of the open cell.

**Fix.** A step into an open cell has [only its few labels](../pricing-in-bytes.md#a-services-searches). A run keeps climbs in a 32nd of the heap, and
through a soft reference, since they also hold rows that the cache has let go, and slow readers keep old runs alive.

**Cost.** A lookup from an origin reads a soft reference. Past the bound, an origin climbs for each lookup.

**Test.** `SmallServiceTest.aLargeOpenCellIsNotHeldForEachPlaceOriginOrSearch`, and `SmallRoomTest`.
