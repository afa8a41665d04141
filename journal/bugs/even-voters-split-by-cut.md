# Four voters that a cut splits in halves elect nobody

**Mended** later, by [the first option below](cut-link-stops-elections-and-moves.md).

**How it showed.** Seed 150005112 at 9a187c8d made no progress in a partial cut.

**Cause.** A space of five replicas was down to four, on nodes 1, 2, 3 and 6. The cut put 1 and 6 on one side, and 2 and 3 on the other, before the group had taken in its fifth.
Node 8 reached both sides, but held no replica. So no voter reached a majority, and [consensus takes no detour](../round-a-cut-link.md).
The simulator expects progress whenever one node is on neither side, which is true only for an odd number of voters. The manual promises only that whatever has its majority goes on.
Every move of a replica passes through an even number too, for a few commits.

| Option | Why not |
|---|---|
| Send votes and entries by the detour. | It would end the whole kind. But leaders, followers and images all take a lost link for lost messages, so it is no small change. |
| Keep one of four voters a learner. | It changes who may vote, which is a format, and a move would still pass through four. |
| Have the simulator spare such groups. | That would hide the stall. It meets it once in 20,000 seeds, and is left as it is. |

**Test.** `PartialCutTest.fourVotersThatAreSplitInHalvesGoOnThroughANodeThatReachesBoth`.
