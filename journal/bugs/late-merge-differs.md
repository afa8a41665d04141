# Replicas with different heaps showed different snapshots

- **Found by** a model that read the core in an outside test, and then shown on three real nodes.
- **It showed** with a merge that had memory enough on one node only. After that leader was killed, 33 of 40 open scans showed unmerged tuples where they had shown one sum.
- **Cause.** Each replica merges a version's late tuples itself, and parked those that failed there. But memory, stack and time are the node's, not the tuple's.
- **Fix.** The logged state in which the version closed says which arrivals the leader parked for such a reason (`engine.OvertaxedMerges`). Every replica parks those untried. If any other merge fails so,
  the replica refuses the read, which goes to another replica, and then to a newer version.
- **Not chosen.** Refusing every such failure: a merge that overtaxes all nodes would make snapshots unreadable. Logging the merged tuples: the leader would merge each late one twice.
- **What failed on the way.** Scans without a failover showed nothing, since reads start at the leader.
- **Cost.** A version with late tuples compares its parked trees, if any has a row. While no replica that is up can repeat a merge, that version is refused as `EXPIRED`.
- **Test.** `LateMergesTest`.
