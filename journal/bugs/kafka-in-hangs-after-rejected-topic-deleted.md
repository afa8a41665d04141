# Deleting the rejected topic stalled `kafka in`

- **Found by** an outside test of the connectors on real processes, by a model.
- **How it showed.** The next bad record was sent for ever, and the 19 good ones behind it were not stored.
- **Cause.** The topic was created once for each process.
- **Fix.** It is looked up, and created if need be, before each send.
- **Cost.** One call to a broker for a batch with a bad record.
- **Test.** `tools/kafka/run.py --mishaps deleted_rejects`.
