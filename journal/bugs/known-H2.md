# New edges wedged a nearly full cluster

**Found** before this round, and shown by an outside test under stress, by a model.

**How it showed.** Another space had filled its quota. 2,900 far edges got 200, their run stopped for lack of room, and their reset was refused.

**Cause.** The limit was a count of edges, whatever they took and whatever room the nodes had.

**Fix.** The service [estimates the run's growth](../pricing-in-bytes.md) and asks the nodes. That entry also tells of a run whose changes piled up
to five times its growth, and of what is left.

**Cost.** A request that adds edges waits for a round trip to the nodes, and 300 ms if one is silent. Near the limit some are refused that would have fitted.

**Test.** `RoomTest.edgesThatANodeHasNoRoomForAreRefusedAndFewerAreNot`, and `GrowthTest`.
