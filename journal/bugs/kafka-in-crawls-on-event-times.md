# On event times, `kafka in` moved one record a second

- **Found by** a model's check of the change in [The same log](../the-same-log.md). No release had it.
- **How it showed.** Each of 1,000 keys had its own delay in its timestamps. Of 600,000 records in eight partitions, 38 came in 42 seconds.
- **Cause.** A record waited if it was newer than the last one read ahead in another partition, since its key might lie beyond. That assumed that timestamps rise. Here all partitions waited, and each such circle freed one record.
- **Fix.** The limit is the newest record read ahead, and a record counts as no newer than those after it in its batch. So the partition that is furthest behind never waits for unseen records. Circles between keys that do move free twice as many records each time, up to a batch.
- **Cost.** Where timestamps fall, less order is kept across growth. In a backlog longer than the read-ahead, a partition whose timestamps are all newer still waits while the older ones move. Without that wait, a long backlog would have no order across growth.
- **Test.** `BacklogsTest` counts the turns that a backlog takes. Its earlier cases asked only that the reading end.
