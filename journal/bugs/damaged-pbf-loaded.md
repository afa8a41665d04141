# A damaged PBF was loaded, with its nodes moved

**Found by** an outside test of Meridian's maps and files, by a model.

**How it showed.** One flipped bit made a block unpack longer. The load succeeded, and 1,989 of 2,000 nodes had moved.

**Cause.** The library unpacks only as many bytes as the block claims, and checks the end of the stream with an `assert`. So zlib
never reached its checksum.

**Fix.** `PbfFile` unpacks each block to its end before the library sees it, and demands the claimed length.

**Cost.** Each block is unpacked twice in each pass. The time was not measured; it is on the path of a load, not of traffic or
lookups.

**Test.** `OpenStreetMapTest.aBlockThatUnpacksLongerThanItSaysIsRefused`.

**On the way.** `aDamagedFileIsReadOrRefused` had damaged 3,000 copies of a map without finding this; its map is tiny.
