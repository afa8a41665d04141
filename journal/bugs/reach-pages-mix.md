# A reach set's pages came from two runs

**Found by** an outside test of Meridian, by a model.

**How it showed.** On a heap of 256 MB, five other sets were begun between two pages. The manual allows seven.

**Cause.** Kept sets were bounded only by a part of the heap, and those of one page were kept too.

**Fix.** `KeptSets` keeps only sets that have a next page, and always the last eight. What does not fit the heap goes to a temporary file, which is
unlinked at once. If that fails the first page gets 503. See [pricing in bytes](../pricing-in-bytes.md).

**Cost.** Up to eight files of 16 MB. Their pages are read on an HTTP thread.

**Test.** `SmallServiceTest.reachSetsThatTogetherOutweighTheHeapTakeTurns`, and `KeptSetsTest`.
