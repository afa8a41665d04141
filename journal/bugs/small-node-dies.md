# A small node died as it caught up with many small partitions

**Found** by an outside test, by a model.

**It showed** when a node with a heap of 96 MB returned to 120 MB in 600 partitions, and ran out of memory.

**Cause.** [Leaders told a partition's size](small-node-returns.md) only if it passed 256 KiB, so smaller ones caught up unweighed.

**Fix.** A leader tells any size to a member that is behind and has come back in the last 5 s, or to which it is not yet streaming.
The node adds up its replicas at most five times a second and adjusts that sum in between, or the work would grow with the square of their number.

**Cost.** One more message with each probe of such a member. A member that keeps up gets none.

**Test.** `OutgrownNodeTest.itStaysBehindAndSaysSoUntilTheTuplesFit` with 100 partitions failed without the fix.
