# One full follower stops writes that the other two have room for

**Found by** a model that [read the code against the documentation](../reading-against-the-documentation.md#a-follower-with-less-room).

**Cause.** A leader obeys the smallest allowance of all its replicas, and its own.

| Design | Why not |
|---|---|
| Obey the majority, and let the full follower [stay behind](small-node-returns.md) | It cannot take removals either, since they come later in the log. The loss of either other node then stops the partition, takes included, and no repair can be committed. Ordinary writes would do that to the fullest of equal nodes too, where now they are refused. |
| Let it log entries without applying them | That keeps the majority. But it needs images from the leader to trim its log, must not load them at a restart, and if it wins an election must pass on a state that it does not hold. |

In both, a full leader must also hand over, and the balancer must not give the lead back.

**Fix.** A node that fills beside larger partners now [withdraws, and counts as dead](../an-unfit-node-is-dead.md#nodes-without-room).

**Test.** `FullNodeTest.aSmallNodeLetsTheOthersFillAndReturnsOnlyToWhatFits`.
