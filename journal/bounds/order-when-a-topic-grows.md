# Adding partitions can reorder a key

Kafka orders records only within a partition. When a topic grows, a key has records in two, and a reader [orders those by their timestamps](../the-same-log.md). I tried to do better in both cases where that fails.

**A wrong clock.** Partition 0 has a key's record dated 12:01, and the added partition has one dated 12:00. In one history the second came later, from a producer whose clock is slow.
In the other it came first, and a producer with stale metadata then wrote to partition 0. The logs are the same, byte for byte, and the right orders are opposite.

"The added partition is later" fails the second history, which needs no fault at all: producers hear of the growth up to five minutes apart. Producers' ids do not help, since both histories can have two producers, and sequence numbers count within a partition.

**A tie.** A key has records of one millisecond in partitions 1 and 2, and the topic has grown from four to five. One partitioner moves the key from 1 to 2, and another from 2 to 1. The logs are again the same.
The reader knows Java's and librdkafka's hashes, and uses the key's next record where there is one. For any other hash nothing is left to go by.

With `LogAppendTime` the brokers date the records, and a pause while the topic grows outlasts both a tie and the brokers' skew. The manual advises both. No default of ours can supply them, since the topic and its producers are the user's.

`tools/bounds/grown-topic-leaves-older-row.py` and `grown-topic-swaps-tied-records.py` show that the advice works, and with `CONTROL=1` the bound.
