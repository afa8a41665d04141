# Original folders counted as old once their copies had run

- **Found by** a check of an earlier fix, by a model.
- **How it showed.** Two nodes of five ran on old copies by mistake, and their partitions waited. With the originals back, they still waited.
- **Cause.** The map named a related boot id that the original never had. That shows that two folders have parted, but not which is the older.
- **Fix.** The witness remembers the original. See [telling an old copy](../telling-an-old-copy.md#putting-the-original-back).
- **Cost.** The witness is 16 bytes longer. It is in memory, and 0.5.0 ignores that part.
- **Test.** `EmptiedDisksTest.originalsEndTheWaitThatTheirOldCopiesBegan`.
- **What is left.** Without the witness, the original still counts as old: `original-taken-for-copy-after-reboot`.
