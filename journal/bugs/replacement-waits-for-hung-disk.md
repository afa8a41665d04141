# Replacing a sound node beside a hung disk does not end (open)

**Found** by an outside test of [the fix for moves to hung disks](move-to-hung-disk-never-ends.md), by a model. With 3 partitions it came with that fix; with 12 it is older.

**It shows** when one of three nodes has a hung disk, a fourth joins, and a sound one is drained. The drain had not ended after 50 s.

**Cause,** by reading. `Planner.turnFromFullNode` takes the hung node out of the moves that the join began. The drain then needs it back.

**Not tried,** for lack of time before the release. The fix stays, since these groups end on three sound disks.

**Test.** `tools/known-issues/replacement-waits-for-hung-disk.py`, which is expected to fail.
