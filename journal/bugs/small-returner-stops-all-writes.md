# A small node that returns fills itself, and stops every space's writes

**Found** by an outside test of [the fix for small nodes](small-node-dies.md), by a model.

**It shows** when a node of 96 MB returns to 120 MB in 600 partitions. It holds 86 to 92 MiB of the 72 allowed, and writes to a tiny other space are refused as `full`.
Before that fix the node died after 45 s, and the writes then went on. The fix stays, since this loses nothing and names its remedy.

**Cause.** `Host.weigh` lets rows take the whole account, and keeps nothing for the replicas' own costs or for other spaces. [One full follower then stops writes](full-follower-stops-writes.md).

**Fix.** A node that fills beside larger partners now [withdraws, and counts as dead](../an-unfit-node-is-dead.md#nodes-without-room). It then holds no copy of the small space either.

**Test.** `FullNodeTest.aSmallNodeThatReturnsToTooMuchHoldsUpNoWrite`.
