# A rebuild keeps an origin's member whose id has moved

**Found by** reading [an earlier fix](rebuild-deletes-surviving-origins.md), by a model. `tools/known-issues/rebuild-keeps-moved-member.py` shows what is left.

**How it shows.** An accepted loss takes a member's cell, and the rebuild's file gives its id to a place 80 km away. Routes from the origin then start there.

**Cause.** Only the lost cell knew where the vertex lay.

**What is mended.** The surviving cells now judge the file. If over 1% of their ids have moved, it numbers its vertices afresh, and members of lost cells are dropped and reported like the others.
`DamagedIndexTest.aMemberInALostCellStaysUnlessTheFileNumbersItsVerticesAfresh` tests that.

**What is left.** A file that moves only a few ids, or a loss that took every cell. An incident in a lost cell goes by its ids with any file.

| Design, not built | What it lacks |
|---|---|
| Store a digest of the file, and trust ids only if it is the same | A rebuild from next week's extract would drop sound members, or be refused during an outage. |
| Store each member's place beside its origin | A further write for each origin, of up to a million places, which the same loss can take. It would help no origin that exists today. |

## In 0.7.0

The guess is gone. Each map has a `Geography`, a digest of its ids and their places, and a lost cell's ids are trusted only if both maps have the same. That is wider than a digest of the file: new tags, new weights and another version of the loader leave it alone.
A service computes it for a map that was loaded before. With any other file, or if the loss took the row, the members and the incidents' edges in lost cells are dropped and listed.

`DamagedIndexTest.whatNamesALostCellStaysOnlyIfNoVertexHasMoved` replaces the test above, and moves a single vertex.
