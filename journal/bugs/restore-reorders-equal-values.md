# A restore put a priority queue's equal values in the order of their keys

- **Found by** an outside test of the engine, by a model.
- **How it showed.** Seven jobs of one priority came out as 6, 4, 3, 2, 1, 5, 0 after a backup and restore.
- **Cause.** Ties go by a row's number, which stands for its arrival. A restore drew new numbers in the backup's order, which is by key.
- **Fix.** `Imports.numberOf` keeps the backup's numbers, and the partition goes on above them. Backups have held them since format 2.
- **Cost.** One look-up for each restored tuple.
- **Later.** A tuple that was between partitions at the backup could still pass an older one at another key. That was [mended too](restore-misnumbers-tuples.md).
- **Test.** `RestoredOrderTest.equalValuesOfAnOrderStayOldestFirst`.
