# An unfinished load that was restored on other partitions gave wrong routes

**Found by** an outside test of the clients, by a model.

**How it showed.** A first load on 4 partitions was killed, backed up and restored on 12. It was run again, killed again, and then finished.
Of 60 routes, 27 and 33 were wrong in two tries. Without the second kill they were right, but the space held two indexes.

**Cause.** A cell's name holds its place, which `Dealer` works out from the count of partitions. The load's label left that count out, so the loader went on,
found none of its cells and built a second tree. A loader that then read the saved ids took them from both trees.

**Fix.** `Tenure` adds the space's count to the fingerprint, for every `--part`. The first part drops a space whose label differs, and the others wait for the new one.
By reading, nothing else that shapes the index is left out: the sizes of cells and blocks are in the jars' checksums, an unfinished space keeps its tiers
through a restore, and `--part` decides only who builds a cell.

**Cost.** Such a load starts afresh. As with any fresh start, the new space has the count that the command gives, or the default.

**Test.** `LoaderTest.aRestoredLoadGoesOnOnlyWithItsCountOfPartitions`. Without the fix it finds 714 `Places` in place of 492.
