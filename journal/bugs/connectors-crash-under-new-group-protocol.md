# With `group.protocol=consumer`, a second copy crashed the first

- **Found by** an outside test of the connectors on real processes, by a model.
- **How it showed.** `IllegalStateException: No current assignment`, as soon as a copy joined.
- **Cause.** Under that protocol the consumer's assignment may still list a revoked partition, for which a worker was started again.
- **Fix.** Ownership comes only from the rebalance callbacks.
- **Cost.** None.
- **Test.** `tools/kafka/run.py --mishaps new_protocol`.
