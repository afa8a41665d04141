# Moves went to a node whose disk hung, and never ended

**Found** by an outside test of the operator's tools, by a model.

**It showed** on five nodes: with node 5's syncs hung, the drain of node 4 did not end, and the autoscaler waited for it.

**Cause.** [Only a draining node](drain-waits-for-hung-disk.md) reported that its disk hung. The planner gave replicas to any other, in repairs too.

**Fix.** Every node reports it, after 10 s, and hands over the groups that are to move. The planner treats it like a node without room: it gets no replica,
and moves are turned from it. If no other node can take one, the autoscaler no longer waits for that move.

**Cost.** A group that moves for another reason also leaves the hung node, since a placement does not say which of its nodes is new.
A drain that needs the hung node says that no node has room.

**Test.** `MovesBesideHungDiskTest` failed without the fix, with the disk hung both before the drain and as it began.
