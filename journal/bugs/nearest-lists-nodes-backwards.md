# `nearest` listed its nodes against the bearing

- **Found by** an outside test of routing, by a model.
- **How it showed.** Cars that headed east and west both got the nodes 1, 2, so a feed built from them slowed the wrong direction.
- **Cause.** The reply used the segment's own order.
- **Fix.** It lists the node behind the car, and then the one ahead.
- **Cost.** None.
- **Test.** `OsrmTest.nearestListsASegmentsNodesInTheOrderOfTheBearing`.
