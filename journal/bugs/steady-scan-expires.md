# A scan expired under a steady reader

**Found by** an outside test of the Java client, by a model.

**How it showed.** A reader that spent 9 ms on each tuple got `EXPIRED` after 20,000 of 35,000. So did `blackboard read` into a slow pipe.

**Cause.** Only a page renews the snapshot, and a page of 10,000 took over a minute to read.

**Fix.** `Scan`, which now serves both, asks for one tuple whenever its reader goes on more than a second after the last page. An abandoned stream still lets go after a minute.

**Cost.** One small read each second for a slow reader.

**Test.** `ScanTest`, on a stepped clock. It tests the new class, so only the outside script was seen to fail on the old code.

**After a check.** A model that checked the fix found that `blackboard read` ran out of memory on 600 rows of 300 kB. It printed 500 tuples at once, across pages. A part now ends with its page, which bounds its bytes.
