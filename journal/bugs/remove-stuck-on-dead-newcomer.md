# A removal never ended if a further node was dead

- **Found by** a third outside test of the operator's tools, by a model.
- **How it showed.** Three of six nodes died and two were removed. The groups stayed at one voter, while two empty nodes were up.
- **Cause.** The freed control leader had yet to mark the third node down, and chose it as the newcomer. The planner then counted it as a voter, saw no majority, and never turned the move.
  A one-node cluster whose second node died while joining was stuck in the same way.
- **Fix.** The planner also turns the move of a group that may have fewer voters than holders: one that is growing, or that has gone on without some nodes.
- **Cost.** Such a group may be given newcomers while it truly lacks a majority. They wait, and meanwhile count among their nodes' moves.
- **Tests.** `AcceptedLossTest.groupsThatAreDownToOneVoterGiveUpADeadNewcomer`, `PlacementTest.oneNodeGivesUpANewcomerThatDies`.
