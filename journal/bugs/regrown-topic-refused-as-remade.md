# A topic that grew back to its old size was refused as remade

- **Found by** a model's check of the change in [The same log](../the-same-log.md). No release had it.
- **How it showed.** A topic of two partitions was made anew with one, and its group was reset. When it grew to two, the reader exited.
- **Cause.** Partition 1 still had the old topic's bookmark, and the reset could not cover a partition that did not exist.
- **Fix.** If partition 0's bookmark shows a reset in the present topic, from before the partition was added, that partition is read from its first record. Its new bookmark counts one more reset, so that it outranks the old one.
- **Cost.** None. If the topic grows between the reset and the reader's next start, the added partition still needs its own reset.
- **Test.** `ResumptionTest.aResetInARemadeTopicCoversThePartitionsThatAreAddedLater`.
