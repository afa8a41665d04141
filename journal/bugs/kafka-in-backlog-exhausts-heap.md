# `kafka in` ran out of memory on a backlog

- **Found by** an outside test on real processes, by a model.
- **How it showed.** 12,000 compressed documents of 100 KB ended a heap of 1 GB. 200 partitions of small records ended one of 512 MB, and the process could then live on without moving a record.
- **Cause.** One poll unpacked up to 20,000 records, since Kafka's limits count compressed bytes. Each partition could hold megabytes, however many there were. Nothing ended the process when a thread died.
- **Fix.** `HeapShare` divides the heap among the topic's partitions, and sizes batches, fetches and polls by it. What a poll brings beyond a partition's share is dropped and fetched again. One pool for all would use the heap better, but partitions wait for each other after a topic has grown, and those that wait could hold all of it. The probes keep no values. Connectors arm `Fatal`.
- **Cost.** Smaller batches on a wide topic with a small heap.
- **Test.** `tools/kafka/run.py --mishaps large_records,many_partitions`.
- **Later.** Each partition still held one record, however large. Records beyond their partition's share now have a sixteenth of the heap between them, and a worker that waits for another partition gives its room up (`--mishaps oversized_records`).
- **Later still.** [Compressed tuples](large-records-end-kafka-reader.md) needed another fix.
