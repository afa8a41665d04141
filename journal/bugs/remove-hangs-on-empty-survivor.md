# A partition with only an empty replica was said to be electing

**Found** by an outside test of the operator's tools, by a model.

**It showed** when a partition's three disks were lost and one machine came back empty. `cluster remove --accept-data-loss` of the other two did not end,
and status said "electing a leader" for good.

**Cause.** An empty replica counted as a survivor, though it can never stand. The planner moved the group to more empty replicas, and that move never ended.
So `drain` and `scale` waited too, and the autoscaler took no readings. A test with 120 partitions then showed that such moves used up their nodes' turns, which
stopped the repair of every other partition.

**Fix.** A partition is lost if no log can lead it, and each holder has answered or is gone. `remove` reports that, and status says "lost with every replica". No command waits for its move,
and the drain of one of its holders says to drop the space. The move of a group that has a removed holder and no tuples takes no turn. The autoscaler ignores the moves of groups without a leader.

**Cost.** A command that waits asks every node for its status when the map has been still for 3 s, and the autoscaler does at each reading during moves.

**Test.** `LastSurvivorTest.partitionsWhoseSurvivorIsEmptyAreLostAndHoldUpNoOthers`, and `AutoscalerTest.aMoveThatWaitsForRoomOrALeaderDoesNotStopTheReadings`.
