# A page's cursor was accepted for another search

**Found by** an outside test of the HTTP API, by a model.

**How it showed.** The cursor of one type's page, sent with a read of another type, gave part of that type's tuples as if they were the rest.

**Cause.** A cursor held a position, and nothing of the search in which the position has its meaning.

**Fix.** Once the upgrade is finalized, a cursor also holds a hash of its type, order and filter. A search with another hash is refused.

**Cost.** A few more characters. Until `cluster finalize` cursors stay as they were, since a node of 0.5.0 may get the next request.

**Test.** `CursorsTest`, which failed before the fix.

**On the way.** Hashing the encoded filter whole would refuse a scan across a deploy that changes a constructor, and a reader whose upper bound is the present time.
