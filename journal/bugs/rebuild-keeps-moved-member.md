# A rebuild keeps an origin's member whose id has moved

**Mended in part.** **Found by** reading [an earlier fix](rebuild-deletes-surviving-origins.md), by a model. `tools/known-issues/rebuild-keeps-moved-member.py` shows what is left.

**How it shows.** An accepted loss takes a member's cell, and the rebuild's file gives its id to a place 80 km away. Routes from the origin then start there.

**Cause.** Only the lost cell knew where the vertex lay.

**What is mended.** The surviving cells now judge the file. If over 1% of their ids have moved, it numbers its vertices afresh, and members of lost cells are dropped and reported like the others.
`DamagedIndexTest.aMemberInALostCellStaysUnlessTheFileNumbersItsVerticesAfresh` tests that.

**What is left.** A file that moves only a few ids, or a loss that took every cell. An incident in a lost cell goes by its ids with any file.

| Design, not built | What it lacks |
|---|---|
| Store a digest of the file, and trust ids only if it is the same | A rebuild from next week's extract would drop sound members, or be refused during an outage. |
| Store each member's place beside its origin | A further write for each origin, of up to a million places, which the same loss can take. It would help no origin that exists today. |
