# `kafka in` passed over what compaction had deleted

- **Found by** an outside test of the connectors on real processes, by a model.
- **How it showed.** Of 110 orders for a bag, 16 were stored, with no lag and no message.
- **Cause.** Any gap in the offsets was accepted, since transactions leave gaps too.
- **Fix.** [The same log](../the-same-log.md): the reader asks the leader what lies in a gap. Refusing all compacted topics would have stopped readers that keep up, and lose nothing.
- **Cost.** On a transactional topic, two more calls for each batch. If it is also compacted, or its settings may not be read, one for each transaction.
- **Test.** `tools/kafka/run.py --mishaps compaction,transactions`.
