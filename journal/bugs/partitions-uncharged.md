# Thousands of partitions were not charged

**Found by** a model that read the account of memory, and then measured on three nodes.

**How it showed.** 3,000 empty partitions took about 80 MB on each node, with nothing charged. Nodes of 256 MB took writes until a
collection found 204 MiB live. On nodes of 96 MB the deploy gave no answer in two minutes.

**Cause.** The account held only what partitions store.

**Fix.** Each replica and leader is charged a measured constant (`PartitionCosts`), out of the room for tuples. Before a space is
created or restored, the client asks the nodes whether its partitions fit, also with one node down (`NodeRoom`).

**Cost.** Past 4 MiB of them, or about 180 replicas, partitions lower the quota: those nodes of 256 MB now take 68,000 tuples of 1 KB, and not 104,000. The check's first limit
[left no room for writes](empty-space-fills-node.md).

**Test.** `ManyPartitionsTest.theyTakeTheirRoomFromTuplesAndAreRefusedWithoutIt`.

**On the way.** Charging every replica as a leader would be safe through any failover, but leave those nodes no room for tuples.
