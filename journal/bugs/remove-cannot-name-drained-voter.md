# `cluster remove` demanded a node that had left

**Found** by an outside test of the operator's tools, by a model.

**It showed** when a node was down during another's drain, and the two other holders of one of its partitions were then lost. The command said that the
partition "also waits for node 4", and refused node 4 as no member. Nothing was changed, so the control group stayed without a leader too.

**Cause.** The plan went by the voters in the survivor's log, which had missed the move. The same mistake had three more forms: the old voter still runs
without a replica, so the group was put off for ever; the log names none of the lost nodes, so the group was overlooked; and status named the wrong nodes to start.

**Fix.** `Health` finds out that a group's best log has missed a settled move, or needs a voter that is no member. Status then names the map's holders.
Once all of those have answered or been named, and the loss is accepted, the plan makes that log's node the *heir*. If its log is still as the
command saw it, it writes in a new era that it votes alone and has reached the map's epoch. The others join it as learners.

Declaring the old voters gone was reasoned out and not built. Newcomers ignore a leader that has not reached the epoch of their birth, and an old voter that still
runs would have been reported as given up, and drained.

**Cost.** The request `Abandon` has one more field. Only a group without a leader is affected.

**Test.** `LastSurvivorTest.aSurvivorThatMissedAMoveGoesOnWithWhatItHas`, for a partition and the control group. The replicas in `RemovalTest` claimed epoch 0
under a map at epoch 3, which nothing had read; they now claim a move that is under way.
