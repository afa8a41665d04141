# After a restore, a retry put the older value over the newer

**Found** by an outside test of the operator's tools, by a model.

**It showed** with a merge that keeps the newest reading. Reading 2 was parked before a backup and reading 3 after the restore. Once the merge was mended and
all were retried, the copy held reading 2.

**Cause.** A parked arrival's row came from its partition's counter, retries go by row, and a restored partition counts from 0.

**Fix.** A new one is parked after the last at its key, whatever the counter says. Looking for the same mistake showed that an arrival which was retried in
vain went to the back; it now keeps its row.

**Not taken.** Renumbering in the restore. That runs no user code, so it cannot tell such a row from a program's own, and it would not mend spaces that were restored earlier.

**Cost.** Up to 62 look-ups for each failed merge at a key that has parked ones. No format changed.

**Test.** `ParkedArrivalsTest.alsoThoseThatAreParkedAfterARestore` and `alsoOneThatWasRetriedInVain`.
