# An added partition's records expired unread, without a word

- **Found by** an outside test of the connectors on real processes, by a model.
- **How it showed.** A topic with a retention of 30 s gained a partition. Of 70 records, 20 were stored.
- **Cause.** Kafka's consumer looks for partitions every five minutes, and a partition without an offset began at its oldest record.
- **Fix.** It looks every 5 s. A group's bookmark has the count of partitions that it began with, and any further one starts at offset 0.
- **Cost.** One request for metadata every 5 s.
- **Test.** `tools/kafka/run.py --mishaps added_partition`.
