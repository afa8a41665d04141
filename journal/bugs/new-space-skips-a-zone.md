# A new space skipped a zone whose only node was full

**Found** by an outside test of recent fixes, by a model.

**It showed** on five nodes in zones a, b, c, a, b, once one space had filled its quota on the node of c. Every partition of the next space had two replicas in one zone, and half its writes failed without zone a.

**Cause.** [An earlier fix](restore-placed-on-full-node.md) left full nodes out of the ring if the others were enough in number, whatever their zones and hosts.

**Fix.** For each follower, a full node is taken if it shares less with the replicas chosen so far than any node with room does. Other full nodes are still passed over.

**Cost.** If such a node's whole disk or heap is full, the new space refuses writes and a restore can fail until it has room, as before that fix.

**Test.** `RoomTest.aNewSpaceTakesAFullNodeOnlyToKeepItsReplicasApart`, for zones and for hosts.
