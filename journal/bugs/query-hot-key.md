# A query for one row of a large key ended nodes

**Found by** an outside test of overload, by a model.

**How it showed.** One key held 180 MB of rows, on nodes of 512 MB. A query over HTTP read one of them. The replica that was asked ran
out of memory, the client asked the next, and that one ended too.

**Cause.** `Reads.fetch` checked its bound only between keys, so the reply was the whole key. The query was charged after it had come,
and once more if it ran again. Pushes to mirrors read whole keys too, and the list of changed keys had no bound.

**Fix.** A fetch names its first row and the bytes that its caller has room for, and `RowPage` stops before the row that would not fit.
A query's view of such a key fetches pages as they are read (`QueryRows`). A page fits the memory that the query reserved as it
started; a larger row is charged before it is asked for. Pages are kept while there is room, and each run gives its own back.

A mirror puts a key together from pages. A push only names a key that is too large. Past 500,000 changed keys a replica says that it
cannot list them, which a mirror already handles as it does an expired version.

**Cost.** The client protocol changed. A key over a 256th of the asker's heap, or 4 MiB, takes several calls, and such a row two.
The view of such a key cannot be read after its query has returned.

**Test.** `GreedyReadersTest.aQueryReadsOneRowOrAllOfAKeyThatFillsAThirdOfTheHeap` and `QueryRowsTest`. `LargeKeysTest` covers mirrors,
and the simulator's audit of snapshots now fetches in pages of a few rows.

**On the way.** Charging each page and keeping all would end the crash, but refuse the query for one row. Fetching only from the row
that is wanted would cost a call for each row of a key that is read backwards, so a miss also brings the next page while all fits.
