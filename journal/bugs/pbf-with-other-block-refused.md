# A PBF file with a block of another kind was refused

**Found** by an outside test of Meridian's maps, by a model.

**It shows** when a file has an added block, such as an index. The format tells readers to skip it.

**Cause.** A block's kind has no checksum, and one damaged letter in `OSMData` had once dropped roads in silence. So every unknown kind was refused, and that was taken for a limit.

**Fix.** The contents do have a checksum. A block of an unknown kind is unpacked, and refused only if it is damaged, or is a header or a block of elements. Any other is skipped.

**Cost.** A sound block of another kind is still refused if it happens to decode as elements, or is not compressed with zlib.

**Test.** `OpenStreetMapTest.aSoundBlockOfAnotherKindIsSkipped`. The test of a damaged kind is unchanged.
