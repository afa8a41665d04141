# A restore brought back a skip that had been withdrawn

**Found** by an outside check of [an earlier fix](too-high-offset-stays.md), by a model. No release has it.

**It shows** when a group's offset is raised from 10 to 20, a backup is taken, and the offset is lowered again. The space got all 30 records, but after a restore `kafka in` skipped 10 to 19 without a word. It also overruled a second reset to 10.

**Cause.** The backup holds where each reading started, and nothing recorded that an operator had since gone back.

**Fix.** The group's bookmark keeps each reset that went back. A start in the backup counts only up to the lowest later one, or to an offset that an operator has just set. What the space has really saved counts as before.

**Cost.** A few bytes in the bookmark for each such reset. Other bookmarks keep their bytes.

**Test.** `tools/kafka/run.py --mishaps restored_withdrawn_skip`, and `ResumptionTest`.

**Later.** [Meridian's reader still skipped](restored-traffic-revives-skip.md).
