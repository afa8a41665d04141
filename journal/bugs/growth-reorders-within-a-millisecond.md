# A growing topic swapped a key's records of one millisecond

- **Found by** an outside test on real processes, by a model.
- **How it showed.** 8 of 300,000 records came after a later one of their key, while the topic grew from 2 to 6 partitions.
- **Cause.** A tie went to the lower partition, and keys move down too.
- **Fix.** The partition that has the key's next record goes last. If neither has, the one goes last that Kafka's hash gives for a higher count of partitions. The key's earlier records would tell too, but processes remember different ones, and two could then wait for each other. The first version still failed its test: a worker's finished records stayed in the picture, and feigned a circle, which was then broken. A check then found the hash misleading on a doubled topic with librdkafka's partitioner, where the old rule was right. So it counts only if it explains the first records of the last partition.
- **Cost.** One more pass over the records read ahead, for a batch with a tie.
- **Test.** `BacklogsTest.aKeyKeepsItsOrderIfItMovesWithinAMillisecond`.
- **Later.** librdkafka's hash counts too, if it explains those records and Java's does not (`Partitioner`, `aKeyThatLibrdkafkaMovesWithinAMillisecondKeepsItsOrder`). The known issue's script used that hash, and now uses a third.
- **Open.** If the key's next record is in neither partition, and the topic has grown again or has yet another partitioner, the logs do not say which came first.
