# Large compressed tuples ended `kafka in`, or were rejected

**Found** by the model that [bounded a reader's backlog](kafka-in-backlog-exhausts-heap.md).

**It shows** with 200 partitions of compressed tuples of 900 kB, and 96 MB of heap. The reader ran out of memory, and once it first set a good record aside.

**Cause.** A heap dump showed 43 unpacked records inside Kafka's consumer. A poll that stops at `max.poll.records` keeps its last record for as long as that partition is paused.
The rejection came from counting any error while a record is read as a failure of the program's code.

**Fix.** After a large record, the next poll finds the partition at another position, which makes the consumer drop the fetch. The reader then seeks back.
`FairReading` reads a record again if memory ran out. It blames the record only if that is small and the heap was half empty, and otherwise stops the reader. Always stopping would let a constructor that allocates by a field's value block a topic.

**Cost.** Up to two more fetches for each record of over four times its partition's batch.

**Test.** `tools/kafka/run.py --mishaps oversized_tuples`, and `FairReadingTest`.

**On the way.** `oversized_records` hung in its own producer, before any connector ran: a new partition missed its first batch, and then refused it for good. That producer now sends one request at a time, as the compressing one does.
