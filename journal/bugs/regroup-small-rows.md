# Small rows at many keys held far more than their charge, and a new merge ended nodes

**Found by** an outside test of [the regrouping in batches](new-merge-kills-nodes.md), by a model.

**How it showed.** Three nodes of 128 MB held 1.1 million small tuples, written in turn over 64 keys: 55 MB charged and 91 MB live.
A deploy gave the bag a merge, and one or two nodes ran out of memory.

**Cause.** A row at the end of a key, in the middle of a page, split that page in half. The left half kept arrays for 33 rows and never got another.
Looking for its kind, a test of the store showed three more:

| Load | Charged | Live |
|---|--:|--:|
| 600,000 rows in falling order after a full page: each got a page of its own | 27 MB | 114 MB |
| 300,000 rows of 100 bytes, overwritten with 5 | 14 MB | 44 MB |
| A pinned state, after a new row in each page: only pages with changed or removed rows were weighed | 29 MB | 75 MB |

**Fix.** A split trims the left page. A split at a page's end moves two rows, so a falling series goes to the new page. A page whose rows shrink trims its bytes.
`Retained` also weighs pages that only gained rows. Restores and followers build their pages by the same code.

**Cost.** A split in the middle copies up to four more small arrays, and rows that come in order fill 31 of a page's 32 places. That was not timed.
A scan beside scattered new rows expires sooner, since it is now charged what it holds.

**Test.** `AccountAgainstHeapTest.smallRowsThatComeInAnyOrder`, `rowsThatShrink` and `aPinnedStateWhosePagesAreAllReplaced`.

**On the way.** Splitting at the end of a key's rows would leave fuller pages, but mends only that one order.
