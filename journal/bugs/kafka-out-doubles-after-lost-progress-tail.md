# `kafka out` sent a batch twice after a broker lost its progress record

- **Found by** an outside test of the connectors on real processes, by a model.
- **How it showed.** The connector and a lone broker died together, and the end of `GROUP.progress` was cut. Ten records came twice.
- **Cause.** Kafka does not sync its logs, and a number that is one short looks like an unsent batch.
- **Fix.** Nothing tells the two apart afterwards, so the topic is created with `flush.messages=1`, and with as many replicas as the topic that it serves. An existing one must be altered by its operator.
- **Cost.** One sync at each broker for each transaction.
- **Test.** `tools/kafka/run.py --mishaps lost_progress`. It checks the setting.
