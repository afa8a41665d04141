# One table ended a service

**Found by** an outside test of Meridian, by a model.

**How it showed.** A table of 1 by 1,000 on a graph without small cuts ended a service of 256 MB with an `OutOfMemoryError`.

**Cause.** Each target kept its whole climb, with a label for every vertex of the open cell that it entered.

**Fix.** A target keeps only the vertices that reach it, and targets are taken in blocks of bounded size. That was not enough: the searches
themselves are now [bounded too](../pricing-in-bytes.md#a-services-searches).

**Cost.** The sources climb once for each block. Searches of open cells take turns when they would need over an eighth of the heap.

**Test.** `SmallServiceTest.aLargeOpenCellIsNotHeldForEachPlaceOriginOrSearch`, `SmallRoomTest` and `SearchRoomTest`.
