# Traffic in a large zone made a release fail

**Found by** a model, on real processes, while it measured [Phases by area](../phases-by-area.md).

**How it showed.** A map had a zone with many open pieces, and a weight on each road. `load --replace` ended with "a Change has
37339297 bytes", and the old map stayed.

**Cause.** An old cell does not know which copies of two nodes the next map joins, so it sent a row for every pair. It did so for
each edge of the old segment: the cube of a node's copies.

**Fix.** A segment is sent once, as two rows that span the copies (`Edit.Traffic.SPAN`), and the new cell finds its edges among them.
Sending the pairs once for each segment was tried first, and still failed at 117 copies. The list of leftovers
also went through every pair to find their one cell, which took minutes.

**Cost.** None was measured. Rows that an earlier release has left waiting are applied as before.

**Test.** `ReleaseTest.aMapWithManyNetworksBehindZonesKeepsTheTrafficOfEverySegment`.
