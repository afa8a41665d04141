# A group that was set too far ahead could not go back

**Found** by an outside check of [an earlier fix](corrected-offset-skips-records.md), by a model. No release has it.

**It shows** when a group has read to offset 1, is set to 10, starts there, and is lowered to 5. Records 5 to 9 were never saved, and nothing was printed.

**Cause.** For the sake of backups, `kafka in` told the space to count all before its start as saved. A space's progress never falls.

**Fix.** The start is stored under a source of its own for each reset, which only a restore reads, newest first. Meridian's reader already did so. A reset to the group's very first offset is stored too, or a restore would find the one before it.
A reader also prints a line when a reset skips records, or cannot take it as far back as it asks.

**Cost.** One write at each partition's start, and a few bytes in the space for each reset.

**Test.** `tools/kafka/run.py --mishaps corrected_skip,restored_start`.

**On the way.** The bookmark could have kept the skipped range. But it cannot tell whether a backup is from before or after the skip, so an older backup would have skipped records too.
Once later records are saved, the skipped ones still need a new group: they would come out of order.
