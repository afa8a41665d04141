# After an accepted loss, groups were not where the map said

- **Found by** a reading of [the leap past the lost map](../a-leap-past-the-lost-map.md), by a model, and then shown in the simulator.
- **How it showed.** The surviving voters were down while replicas moved, and the nodes that knew were down during `cluster remove --accept-data-loss`. When those returned, the map placed a partition
  that had lost nothing on nodes which no longer held it. Other groups never got their newcomers back, and stayed on one voter.
- **Cause.** Placements' epochs did not leap. A leader ignored a new move whose epoch a lost one had used, and could report it done; the map would then have had its true replicas deleted. A restart deleted
  those that the map did not list. A replica born in a lost move ignored the survivor's leader, and its node refused a map with an earlier control epoch, or with a member whose drain was lost.
- **Fix.** `LostMoves`. An epoch now belongs to the era of the control group that gave it out. Until a group has reached one of the present era:
  - a node keeps, and opens, a replica that has seen a later placement than the map;
  - its leader reports its members, and the map follows;
  - a node that a lost move took it from does not help an old replica to revive it;
  - if its majority is removed, it first moves to its survivors alone. That fences what lost moves made, and such a replica starts again empty once a leader addresses it as a learner.
- **Considered.** Raising every epoch in the leap itself. Groups would take back the removed nodes as learners before the removal was recorded, and an interrupted command would never be finished.
- **Cost.** A byte in each `Append`, and one more kind of report. After such a removal a group makes one more move. Nothing changes in a cluster whose control group has never gone back.
- **Later.** If lost moves gave the removed nodes a partition's majority, [no command freed its last replica](heir-ahead-of-the-map.md).
- **Test.** `LostMovesTest`: 9 of its 12 cases fail without the fix. It was not run on real processes.
