# An expiry of large rows ran each leader out of memory

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** 700 rows of 200 KB came due together on heaps of 512 MB. The leader ended, then its successor, and again after each restart.
- **Cause.** One step moved up to 1,024 rows whatever their size. In runs the list was logged, so each leader repeated it.
- **Fix.** Each row is a step of the batch, and the expiry takes at most half of a batch's bytes. A tuple whose task is about to run is not in the store yet, so it is counted apart. In runs the rest of the list goes back to its place in the inbox. A list that 0.7.0 has logged is dropped, and its rows are found again.
- **Test.** `ExpiryLimitsTest.noEntryExceedsABatchAndOneRow`, over drawn sizes.
- **Cost.** Moving small rows takes [about a quarter longer](../an-expirys-turn.md#measured).
