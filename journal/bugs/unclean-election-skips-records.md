# After an unclean election, `kafka in` skipped new records

- **Found by** an outside test of the clients and connectors, by a model.
- **How it showed.** A replica that lacked 20 records became the leader, and 30 new ones followed. The reader stored 10 of them, and said nothing.
- **Cause.** `TOPIC.readers` has the same replicas, so it lost its end too. The reader took its offset from the space or the group, but tested only the older bookmark's witness, which still held.
- **Fix.** The space keeps [the witness](../the-same-log.md) too, before it gets each batch (`SavedWitness`). A new owner tests it if it lies beyond the bookmark's. To stop whenever the space is ahead of the bookmark would have been simpler, but that is also so after a reader of 0.5.0 has run.
- **Cost.** One more write to the space for each batch, also in Meridian's reader, and one more read at a partition's start. A later check, by a model, found that Meridian's reader now waits for a run before each batch, since `FeedEnds.raise` reads the old value first. That is open: `kafka-traffic-waits-for-runs`. Where the leaders' epochs do not show a loss, the space's 16 bits of hash miss one in 65,536. Offsets from 2^43 on get no such witness.
- **Test.** `tools/kafka/run.py --mishaps lost_bookmarks,lost_only_bookmarks`.
- **What is left.** Meridian's space keeps no offsets before `cluster finalize`: `tools/known-issues/unfinalized-traffic-misses-lost-end.py`. What a reader of 0.5.0 has read has no witness at all.
