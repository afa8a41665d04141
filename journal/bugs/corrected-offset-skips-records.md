# `kafka in` skipped records after its offset was corrected

**Found** by an outside check of [the fix for restored readers](restored-reader-replays-skipped-records.md), by a model. No release has it.

**It shows** when a new group's offset is set to 10, a reader runs there, and the offset is lowered to 5. Records 5 to 9 were never saved.

**Cause.** That fix tells the space to count all before a reader's start as saved, and a space's progress never falls.

**Fix.** The space is not told of the offset at which the group began. The bookmark has that, and a reset can lower it.

**Cost.** None.

**Test.** `tools/kafka/run.py --mishaps corrected_start`.

**On the way.** That left [a group that had read](too-high-offset-stays.md).
