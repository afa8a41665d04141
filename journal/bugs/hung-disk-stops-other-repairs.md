# A hung disk stops the repair of partitions that are not on it (open)

**Found** by an outside test of [the fix for moves to hung disks](move-to-hung-disk-never-ends.md), by a model. It is older than that fix.

**It shows** with one hung disk and one dead node among five. Seven partitions with two sound replicas were not rebuilt in 80 s. With the hung node killed, all were.

**Cause,** by reading. `Tally.canChange` and `canGoOn` count the hung node as up. Moves begin for groups that have no working majority, and use up the sound nodes' turns.

**Not tried,** for lack of time before the release.

**Test.** `tools/known-issues/hung-disk-stops-other-repairs.py`, which is expected to fail.
