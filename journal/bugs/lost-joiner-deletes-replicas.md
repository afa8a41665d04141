# After an accepted loss, a node whose joining was lost deleted the only copy of the lost data

**Found** by an outside test of the operator's tools, by a model.

**It showed** with no race. Node 4 joined while node 3 was down, and rows were written. Nodes 1 and 2 were lost, and removed with `--accept-data-loss` on node 3.
A replacement joined and got id 4. The old node 4 then started, dropped all its replicas, and joined as node 5.

**Cause.** [The leap](../a-leap-past-the-lost-map.md) skipped every number but node ids. And a lost joiner was known only by an id that the map had never had, so it now counted as drained.

**Fix.** The leap skips a thousand ids. That alone is not enough, since an operator may choose ids. So a map that has leapt since a node last saw itself as a member never
tells it that it has departed, only that it was removed, and it keeps its folder. That also covers a forgotten node to which lost moves had given replicas.
A leap now goes to the next billion of versions, so the two versions alone show that one lies between them. A list of skipped ranges would have changed a released format.

**Cost.** A node that was down through an accepted loss, and was drained or forgotten meanwhile, must be emptied by hand. Nodes that join afterwards have ids above 1,000.

**Test.** `AcceptedLossTest.aNodeWhoseAdmissionWasLostKeepsItsReplicasThoughOthersHaveJoinedSince`.
