# Replacing a sound node beside a hung disk does not end

**Found** by an outside test of [the fix for moves to hung disks](move-to-hung-disk-never-ends.md), by a model. With 3 partitions it came with that fix; with 12 it is older.

**It shows** when one of three nodes has a hung disk, a fourth joins, and a sound one is drained. The drain had not ended after 50 s.

**Cause,** by reading. `Planner.turnFromFullNode` takes the hung node out of the moves that the join began. The drain then needs it back.

**Fix.** A node whose disk hangs now [withdraws, and counts as dead](../an-unfit-node-is-dead.md).
That left a second cause, which a dead node has too. If the drain was ordered a moment before the newcomer joined, groups began to shrink to two nodes, one of
them down. Those moves could never end, and used up the other nodes' turns. The planner now adds a node to such a move.

**Test.** `HungDiskTest.aSoundNodeIsReplacedBesideIt`, in both orders.
