# A neighbour's run cost a tiny space its last version

**Found** by an outside test, by a model. It came with [the fix of rewriting runs](rewriting-run-ends-nodes.md).

**It showed** in heaps of 200 MB. A space of 100 MB rewrote 6 MB of its rows 80 times. Another, of 100 small rows, was in a run,
and misses in its mirror's newest view were refused as `EXPIRED`.

**Cause.** Versions were charged by estimates, which counted rows that came and went, so the node seemed full.
Each partition then kept only its share of the room, which for a tiny one is a few KB.

**The first fix,** in 0.4.0, let a space always keep a 64th of the account. The node still seemed full, so a space that had replaced 5 MB lost its version all the same.
Charging an exact weight from time to time was not tried: the estimates outgrow it between weighings, and a neighbour can act in that gap.

**Fix.** [Old states are counted exactly](../counting-old-states.md), and when last versions must go, those of the space that holds most go first.

**Tests.** The three cases of `RewritingRunTest` that have a neighbour.
