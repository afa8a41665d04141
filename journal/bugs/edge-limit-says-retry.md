# The limit on added edges said "retry soon", and refused edges that fitted

**Found by** an outside test with real maps, by a model.

**How it showed.** A lone client got 429, and then 413 for its retry. And the published changes of p2p-31, which 0.2.0 took, were refused from the twelfth thousand on.

**Cause.** Edges that were acknowledged but not yet counted made the reply "busy". The count took no notice that an edge between open cells costs next to nothing.

**Fix.** Requests are [judged by room](../pricing-in-bytes.md). One that fits only without those under way waits for their run and is judged again,
three times at most. All 30,000 changes of p2p-31 apply again, and end on the published distances.

**Cost.** A feed that was meant for another graph is now stopped only by the nodes' room. It slows lookups until it is reset.

**Test.** `RoomTest.aClientThatUsesUpTheRoomIsNeverToldToRetry` and `edgesThatFitAreTakenHoweverMany`.
