# One floor, and a legacy module below it

**Problem.** 0.6.0 wrote three levels. Seventeen known losses and wrong answers were true only "until finalize", and about 800 lines served releases that nobody should run beside it. The reason given for the old writers was that an old folder must elect and commit at its own level before the level can rise.

**That was wrong.** Raft's own bytes have not changed, and levels 5 and 6 only add kinds of rows. A leader of this release can commit the floor as its first entry.

| Option | Why not |
|---|---|
| Read any lower level as 6, and commit nothing | The fixtures pass. But an unfinalized 0.6.0 reads level 6 and is admitted, so a partition's leader would store level 6 beside nodes of 0.5.0. |
| Convert checkpoints offline | Entries are differences of bytes, and replicas stop at different entries. |
| A `Migration` interface with a step for each partition | At this floor the step has nothing to rewrite. It can come with the first level that needs it. |
| Commit the floor in the control group, and let partitions go ahead meanwhile | If the start check hears nobody, a partition on upgraded nodes could rise while the control group runs on the old release. Neither way would then be open. |

**Chosen.** No partition opens until the node has saved a map at the floor. So the start check is only a courtesy that keeps the folder untouched, and safety rests on one committed entry. The cost is that an upgrade with a stop needs the control group's majority before any partition serves.

**Found on the way.**

- A client of this release would have sent level 6 to a cluster at level 5. It now refuses a first map from below the floor.
- A node that has lost its map stands one in. That briefly got the newest level, and now has the floor.
- Deleting the fallback for 0.4.0's status made `cluster status` call a running cluster dead. It is back.
- A first test cut the power one step later at each start, on the same folder. It never ended, because each start adds a segment that the next must write again.
- The launcher named a class of Meridian's to every node, to protect the parked tasks of its old rules. That is now a service of `runtime/legacy`, which also reaches `Embedded`.

Meridian's code for old maps stayed where it is, since `RoadIndex` and `OldZones` use each other.
