# The control group says where; each group's leader does the moving

## The problem

A move takes three membership changes and a copy that may last minutes. The source, the target, the
group's leader and the control group's leader may each die at any point, and nobody may have to act.

## Options

| Who drives | Trouble |
|---|---|
| The control leader, step by step, with each step in its log | Every step has an "it may have happened" case, on both sides of two independent failovers. The leader talks to every moving group. |
| The group's leader, from its copy of the map | A new leader with an older map steers the group back, towards a replica that has been deleted. |
| **The same, with the placement's epoch in the group's own log** | None found. Asking the control group before each step would not have been enough: a node can pause between the answer and the step. |

These were weighed on paper; only the last was built. The control group's whole part in a move is two
edits: name the new replicas, and drop the old ones once the group reports that epoch. A move whose
target dies is turned by writing another placement over it.

## What fault tests added

- A stale replica whose old voters had been removed, and later added again empty, could win their votes
  and revive an old history. Placements now carry the last epoch reached, and replicas that missed it
  are ignored.
- A copy of a disk from when its node was the only voter elected itself. It now first hears from the
  nodes that it was told to join.
- A node that was told "no such jar" for a revision that had just been replaced never asked again.

## Starting a group

A wiped replica must never start its group afresh, but a new group must start from nothing, even if
one of its three nodes died a second earlier. Starting all new replicas unsure is safe, and needs all
three. So the map names each founder with its boot id: while that is unchanged the node cannot have
forgotten the group, and it starts sure. The names go once the group has had a leader.

## Who asks for the lead

At first the leader handed over to the preferred node once that node's log was current. Growing from 3
to 12 nodes under Meridian (5 million edges, 1,000 updates/s, a busy shared machine) then showed
freshness of 2.2 s and acknowledgements of 1.0 s for two seconds, against 50 and 15 ms before. A
current log says nothing of a program that is still loading or a checkpoint still being read, and only
the node itself knows those. Now it asks, a quarter of its groups a second, and copies are paced at
40 MB/s. The two changes went in together, so the stall's cause was not isolated.

## Placement

A ring with each partition one step further on was even only after a whole turn: spaces of 1, 3 and 5
partitions on 7 nodes were followed at once by moves, and ended in 11 distinct sets of replicas. Stepping
by three is even after every partition, and gave at most 7.

Count and load are one weight, a little for each partition plus its measured work, so two balancers
cannot undo each other. Single handovers get stuck at 2, 1 and 0 leaders along a chain of nodes, so the
search is for a chain. With reports alone standing in for nodes, 3 to 12 nodes takes at most 60 moves
where 54 are needed, six hot partitions led by one node end on six, and half an hour of ±20% noise
moves nothing.
