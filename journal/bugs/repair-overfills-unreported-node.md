# A repair overfilled a node that had not reported its room

**Found** by an outside test of the operator's tools, by a model.

**It showed** when a node with room for one replica joined while a repair waited, or when the control leader was drained. The node was given three, and ran out of memory at every start.

**Cause.** A node without a report counted as having endless room, and a new control leader took every partition for empty. Only balancing waited for reports.

**Fix.** No partition gets a new replica while a report is awaited. After 10 s the others go on, but nothing goes to a node that has not reported, and no group moves whose holders have not.
Nodes report as soon as they hear of a new leader; waiting for their next beat made a pause in a drain, which a simulated test noticed. Since silence now costs more, a node reports again if the leader that answered was behind its own map, and so deposed.

**Cost.** After a join or a change of control leader, repairs start a round of reports later, and up to 10 s if a node that counts as up is silent.

**Tests.** In `RoomTest`: `aNodeThatJoinsWhileARepairWaits…`, `aNewControlLeaderGoesOnWithADrain…` and `aNodeThatDoesNotReport…`. The last replaces a test that required the fault: an equal share for a node that never reports.
The second report to a new leader has no test of its own.
