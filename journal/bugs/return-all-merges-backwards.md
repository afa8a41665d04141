# "Return all" merged a key's tuples newest first

**Found** by an outside tester of 0.7.0, a model. **Kind:** loss. Three prices of one item fell into doubt in turn, in a bag whose merge keeps the later one. After `in-doubt --return all` the bag held the first.

**Cause.** The list was walked oldest first, and each tuple was merged as the older of two, also with one that the same call had just returned.

**Fix.** `ReturnOrder` has the tuples of a merged row go back newest first, and lets none pass a newer one that is listed, unconfirmed or in an open handover. That holds across pages, for takers' late returns, and for tuples that move to another key. [Late returns](../late-returns.md) has the options.

**Tests.** Three of `LateReturnsTest` failed without it.

**Cost.** A request that settles a merged bag's tuples reads its partition's whole list once or twice. A return by id is refused while a newer tuple of its row is listed.
