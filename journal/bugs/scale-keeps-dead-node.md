# `cluster scale` kept a dead node and drained a live one

**Found** by an outside test of the operator's tools, by a model.

**It showed** when node 1 of four had died. `scale --nodes 3` drained node 4, whose replicas had nowhere to go, and did not end.

**Cause.** It chose by id alone.

**Fix.** Nodes that are down go first. They are drained like any other, so one that has a last copy is waited for.

**Cost.** A node that is down for a moment may go in place of the one with the highest id.

**Test.** `ClusterCommandTest.scaleLetsADeadNodeGoBeforeALiveOne`.
