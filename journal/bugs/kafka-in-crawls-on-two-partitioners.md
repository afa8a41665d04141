# `kafka in` crawled on a topic whose producers place keys differently

- **Found by** an outside test on real processes, by a model. No release had the bug.
- **How it showed.** With Java's and librdkafka's partitioners on one topic, 400,000 records were not read in a minute.
- **Cause.** Each key lay in two partitions for good, which looked like a topic that had just grown. The partitions took turns at nearly every record.
- **Fix.** A key that makes the same move again and again for over ten minutes is not following a growth, and has no order to keep.
- **Cost.** None.
- **Test.** `BacklogsTest.keysThatTwoPartitionersPlaceForGoodHoldUpNoBatch`.
