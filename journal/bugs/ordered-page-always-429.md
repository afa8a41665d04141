# An ordered page of large tuples always got 429

- **Found by** an outside test under load, by a model.
- **How it showed.** With 64 partitions and tuples of 1 MB, an idle node with a heap of 256 MB refused every ordered page.
- **Cause.** The merge held every partition's first tuple before it chose one.
- **Fix.** Of a tuple that is over its partition's share of the page, only the mark comes until it is next. See [Measuring what a request takes](../measuring-what-a-request-takes.md).
- **Cost.** Up to three calls for each such tuple, one after another.
- **Test.** `EveryRouteOnASmallHeapTest.shortenedPagesHaveEveryTupleInOrder`.
