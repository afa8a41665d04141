# A hung disk stops the repair of partitions that are not on it

**Found** by an outside test of [the fix for moves to hung disks](move-to-hung-disk-never-ends.md), by a model. It is older than that fix.

**It shows** with one hung disk and one dead node among five. Seven partitions with two sound replicas were not rebuilt in 80 s. With the hung node killed, all were.

**Cause,** by reading. `Tally.canChange` and `canGoOn` count the hung node as up. Moves begin for groups that have no working majority, and use up the sound nodes' turns.

**Fix.** A node whose disk hangs now [withdraws, and counts as dead](../an-unfit-node-is-dead.md).

**Test.** `HungDiskTest.anIdleOneIsRebuiltElsewhereAndSoIsADeadNodeBesideIt`.
