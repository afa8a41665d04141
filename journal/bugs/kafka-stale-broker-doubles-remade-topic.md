# A lagging broker made `kafka in` store a new topic's records twice

- **Found by** an outside test of the connectors on real processes, by a model.
- **How it showed.** A topic was made anew under six paused connectors. Those that asked a broker with old metadata stored 50 tuples for 30 records.
- **Cause.** The topic's id came from any broker, and the records from the leader. Kafka's admin client cannot choose its broker.
- **Fix.** [The same log](../the-same-log.md): after each fetch, the leader must still have the last record that was read.
- **Cost.** See the design.
- **Test.** `tools/kafka/run.py --mishaps stale_broker`, with two brokers.
- **Left open.** A new group has no last record, so it could [store its first batch under the old topic's id](lagging-broker-doubles-first-batch.md).
