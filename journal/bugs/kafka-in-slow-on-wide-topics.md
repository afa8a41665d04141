# `kafka in` was several times slower than 0.5.0 on wide topics

- **Found by** a model's check of [The same log](../the-same-log.md). No release had it.
- **How it showed.** On a crowded machine, a new group took 96 s for three million records in 200 partitions. 0.5.0 took 17 and 21 s.
- **Cause.** Thread dumps showed four in five workers at `KeyOrder`'s lock. Each in turn fetched the group's offsets, and scanned all 400,000 records that had been read ahead. Each also described the whole topic for every batch.
- **Fix.** The worker with the lock judges all that wait, after one look and in one scan. Workers that ask Kafka the same share a call that began after they asked (`SharedCall`).
- **Cost.** None.
- **Test.** `BacklogsTest` checks the joint verdicts. No test checks the speed.
- **Open.** The same backlog took 41 and 42 s, which is still twice as long as 0.5.0. A new group reads the topic twice, and each batch is checked against its log and noted in a synced topic.
- **Expected to fail.** The script `wide-backlog-slows-kafka-in` shows what is open. A million records took 16 and 17 s, and 6 and 7 s with 0.5.0.
