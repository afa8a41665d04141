# A move gave a partition two nodes whose disks were full

**Found** by the simulator's seed 1700012426, in the last check of 0.7.0. It is **open**, and has a row in the known issues. **Kind:** a refused write. No data was at risk.
**Takes:** the disks of two nodes that share no partition run short, just as a replica moves to one of them.

**Cause.** A partition lay on nodes 2, 3 and 4 when the disks of 3 and 6 ran short in the same instant. Node 6 had just joined, so the planner was moving the replica of 4 there. That copy was small, and node 6 was a voter before it had noticed its own disk.
With two of three voters short, neither could withdraw, and a write was rightly refused as `FULL` instead of being held. The planner undid it all about a second later.
The last status showed node 3 as leaving, so our first guess was that a leaving voter's disk had been counted. At the refusal the group's target was still 2, 3 and 6.

The simulator's rule is that runs go on while every group has a sound majority, and it judges that when it strikes. Here the cluster itself gave that majority up. The check is unchanged, since excusing such moves would also hide a planner that chose a node which it knew to be full.

| Option | Verdict |
|---|---|
| Hold a write while the move's target has a majority with room | No. The target had none. |
| Promote a learner only once it has looked at its disk again | It narrows the gap and cannot close it, since a disk may fill just after. |
| Make no move for balance while one of the partition's voters is short | It does not help if the move starts first. |
