# `kafka in` took old transactions' markers for lost records

- **Found by** a model's check of the change in [The same log](../the-same-log.md). No release had it.
- **How it showed.** With a compaction lag of 30 days, a reader that came back after Kafka had forgotten the producer stopped with "compaction has deleted unread records".
- **Cause.** Any gap counted as compaction if the broker remembered no transaction in the partition.
- **First fix.** Gaps younger than the topic's `min.compaction.lag.ms` were passed. Older markers still stopped the reader.
- **Fix.** The guess was there because a consumer shows a marker just as it shows a batch that compaction has emptied. `MarkerProbe` fetches the batch through the layer beneath the consumer, and reads its header. That also ends the reverse mistake, in which an emptied batch passed for a marker and its loss went unseen.
- **Cost.** One more fetch for each marker of a compacted topic. The classes that it uses are not in Kafka's stable API, so a new version of that library may need a change here.
- **Test.** `tools/kafka/run.py --mishaps old_markers,emptied_batch`.
- **Open.** Once compaction has deleted an aborted transaction's records, nothing says that they were aborted, so a bag's reader stops. The abort's marker is no proof, since other producers' committed records may have lain in the same gap.
