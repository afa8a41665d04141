# `cluster up` failed after a drain that no command watched

**Found** by an outside test of the fixes to membership, by a model. It came with [final drains](drained-node-rejoins.md).

**It showed** when `cluster scale` was interrupted, or a drain was ordered by address, and the cluster was later stopped. Every `cluster up` then failed with "node 4 stopped".

**Cause.** The folder still listed the drained node. That node now stops at every start, and `up` took any exit for a failure.

**Fix.** `up` lets a node exit with 0. Once the cluster serves, it clears away those that did so and that the control group no longer lists, as `scale` does: a removed node's data is set aside.
`up --nodes N` then adds nodes until there are N.

**What was rejected.** `scale` clears away every stopped node that the map lacks. At a start, the map may be that of an old copy of the first node, so `up` also needs the node's own word.

**Cost.** None.

**Test.** `ClusterCommandTest.upClearsAwayNodesThatLeftWhileNoCommandWatched`.
