# A keyed removal applied again after two restores

- **Found by** an outside test of the operator's tools, by a model.
- **How it showed.** A backup was made amid removals, and restored into 5 partitions and then into 7. Repeats deleted up to 11 of 1,000 rows that had been written anew.
- **Cause.** The backup had the key's use but not its removal. The repeat left its reply at a partition of 5, while the use went on saying that there had been 12.
- **Fix.** The missing removal becomes a keyed call of its own, as a write's missing piece does.
- **Cost.** One more use of a key, for such a repeat only.
- **Test.** `RepeatsAfterRestoreTest.removalsAroundABackupApplyOnce`.
