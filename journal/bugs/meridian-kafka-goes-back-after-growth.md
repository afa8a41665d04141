# After a topic grew, an edge kept an older row

- **Found by** an outside test of the connectors on real processes, by a model.
- **How it showed.** A topic with a backlog grew from one partition to eight. An edge's newer row, in a new partition, was applied before its older one.
- **Cause.** Each partition was read at its own pace, and growth moves keys.
- **Fix.** [The same log](../the-same-log.md): a record waits while another partition has an older one of its key.
- **Cost.** See the design.
- **Test.** `tools/kafka/run.py --mishaps growth`. `BacklogsTest` has 800 generated topics.
