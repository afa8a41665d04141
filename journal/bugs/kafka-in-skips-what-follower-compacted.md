# kafka in skipped what its replica had compacted

**Found** by a new tester of 0.7.0, a model.

**Symptom.** With `client.rack`, a bag got 1,003 of 2,002 records, and the connector said nothing. A change of leader between a fetch and its check does the same.

**Cause.** The leader is asked about each gap in a fetch. Any record that it had there was taken for an aborted one, although each replica compacts in its own time.

**Fix.** A record in a gap is harmless only if the broker lists its transaction as aborted. [All gaps are examined in bulk](kafka-in-misses-old-compaction.md). To fetch the records from the leader instead was not tried: the consumer chooses its replica itself, so the connector stops and names the compaction.

**Test.** `compacted_follower` in `tools/kafka/replica_mishaps.py`; `transactions` shows that aborted records still pass.
