# After a restore, Meridian's reader left an edge with an older row

**Found** by an outside test of Meridian on real processes, by a model. No release has it.

**It shows** when a topic grows after the backup, and the cluster is lost while a request is under way. With `--restored`, the added partition's newer row went first.

**Cause.** The reader took the old space's note "sending up to N" for a request that it must repeat. A repeat does not wait for other partitions.

**Fix.** A note's text counts only for the space that it was written for (`OwnedPartition.predecessorsNote`). The reader still waits until that request can no longer apply.

**Cost.** None.

**Test.** `tools/kafka/run.py --mishaps restored_mid_request`.
