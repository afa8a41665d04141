# `kafka out` gave one partition key two Kafka keys

- **Found by** an outside test of the connectors on real processes, by a model.
- **How it showed.** A computed key held `Set.of(from, to)`. One chat's messages went to two partitions, and lost their order.
- **Cause.** The key was written as its function had made it, and not as the space encodes it.
- **Fix.** It is encoded and decoded first.
- **Cost.** Such a key's text may change once, at the upgrade.
- **Test.** `tools/kafka/run.py --mishaps set_in_key`.
