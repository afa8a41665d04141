# `kafka in` took old transactions' markers for lost records

- **Found by** a model's check of the change in [The same log](../the-same-log.md). No release had it.
- **How it showed.** With a compaction lag of 30 days, a reader that came back after Kafka had forgotten the producer stopped with "compaction has deleted unread records".
- **Cause.** Any gap counted as compaction if the broker remembered no transaction in the partition.
- **Fix.** That holds only before the first record that is younger than the topic's `min.compaction.lag.ms`, where compaction stops. Later gaps are probed batch by batch, since the lag may have been raised lately.
- **Cost.** Two more calls for such a batch. A forgotten producer's markers that are older than the lag still stop the reader.
- **Test.** None in the project. The finder's case was run against a broker with `producer.id.expiration.ms=20000`.
