# Once its group had expired, a connector accepted a restored space

- **Found by** an outside test of the connectors on real processes, by a model.
- **How it showed.** After a restore and the group's expiry, 100 records were 200 tuples.
- **Cause.** The space's identity was only in the group's offsets. A reset erased it too.
- **Fix.** [The same log](../the-same-log.md): the bookmark has it. `kafka out` had the same fault, and now looks at the keys of its progress topic.
- **Cost.** Deleting a group no longer frees its name for another space.
- **Test.** `tools/kafka/run.py --mishaps restore`.
