# An empty space left a node no room for any write

**Found by** an outside test of [the charge for partitions](partitions-uncharged.md), by a model. That fix had brought it, and no release has it.

**How it showed.** A node of 64 MB accepted a space of 960 partitions. Then every space refused writes, and advised taking tuples that were not there.

**Cause.** Partitions were let in up to 73% of the heap, but are charged as tuples, whose writes end at 62%. Small spaces, and those with the default number of partitions, were never checked.

**Fix.** `NodeRoom` gives a new space's partitions only the quota that its tuples would have, and all spaces' partitions together the quota of a lone space.
So a ninth of the room for tuples stays. It checks every space once partitions are charged at all, and its refusal names dropping a space.

**Cost.** A node of 64 MB takes about 850 partitions. Two spaces that are created at the same moment are each checked without the other.

**Test.** `ManyPartitionsTest.asManySpacesAsAreLetInLeaveRoomForWrites`.

**On the way.** A quota for each space alone would let a series of small spaces take nearly all.
