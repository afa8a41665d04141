# A neighbour's run cost a tiny space its last version

**Found** by an outside test, by a model. It came with [the fix of rewriting runs](rewriting-run-ends-nodes.md). **Mended in part.**

**It showed** in heaps of 200 MB. A space of 100 MB rewrote 6 MB of its rows 80 times. Another, of 100 small rows, was in a run,
and misses in its mirror's newest view were refused as `EXPIRED`.

**Cause.** Versions are charged by estimates, which count rows that came and went, so the node seemed full.
Each partition then kept only its share of the room, which for a tiny one is a few KB.

**Fix.** A space may always keep a 64th of the account, split among its partitions. The same floor for each partition would let a space with many of them keep everything.
The manual said that misses wait. Only `view.compute` does, and it now says so.

**Cost.** Each small space in a run may hold that much more on a full node.

**Open.** The node still seems full, so a space that has replaced more than the floor can lose its last version until its run ends. One of 5 MB did, in 1 of 1 tries.
Charging the exact weight was not tried: by reading, the estimates outgrow it between weighings, and a neighbour can act in that gap.

**Tests.** `RewritingRunTest.aTinyVersionStaysThoughANeighbourFillsTheAccount` fails without the fix.
The script that showed it passed 3 of 3 times, as did `rewriting-run-ends-nodes` with four partitions.
