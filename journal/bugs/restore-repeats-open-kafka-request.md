# After a restore, Meridian's reader repeated the request that was open at the backup

- **Found by** the model that made [the reader go on after a restore](restored-map-repeats-kafka-rows.md). No release has it.
- **How it showed.** A service was stopped between a request's rows and its place. Another feed overwrote a row, and a backup was taken. The restored reader undid that feed's row.
- **Cause.** The backup held the request's idempotency key, but the restored reader cut another batch and gave it another key.
- **Fix.** The service saves where a request ends before it saves any row, in a second `FeedEnd` row. A restored reader that finds this ahead of its place sends just that batch first, under the earlier reading's key. The key no longer names the batch's start, since a batch of rejected records moves no place.
- **Considered.** Writing the place with the rows is not enough, since a backup can come between two partitions' parts of one write.
- **Cost.** One more write before each request of the Kafka reader, and one more row for each partition. Other feeds pay nothing.
- **Open.** If both the reader and its service had been dead for over ten minutes at the backup, the key may be gone. That is `late-reader-repeats-request`, which needs no restore.
- **Test.** `tools/kafka/run.py --mishaps backup_mid_request`, and `ResumptionTest.theBatchThatWasOpenAtABackupKeepsItsEndAndItsNameThroughRestores`.
