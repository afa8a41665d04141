# After a deploy, `kafka in` rejected good records

- **Found by** an outside test of the connectors on real processes, by a model.
- **How it showed.** A deploy added a field while the connector ran. All 30 records that had it went to the rejected topic, and the offset moved past them.
- **Cause.** A worker learnt of a new revision only when a call failed. A batch of nothing but rejected records made no call that anybody awaited.
- **Fix.** Before it sets a record aside, the worker has every partition confirm its revision (`Appender.confirmRevision`). Asking one would not do, since partitions enter a revision one by one.
- **Cost.** One empty write to each partition for a batch with a bad record. Such a batch waits while any partition is down.
- **Test.** `tools/kafka/run.py --mishaps deploy`.
