# Repairs before balance

**The problem.** [Among 1,000 nodes](a-thousand-nodes-at-full-load.md), partition 783 lost its leader, and the next one 70 s later. It then stood still, and so did all runs.
A rebuild starts there after 45 s and takes a few, so it should have been whole. One group had been moving since before the rebuild, and the second leader had lost touch for 32 s with a new node whose machine was losing 58%.

The map's history was not kept, so **which of the faults below struck is not known.** All were found by reading, and then shown in the simulator with a new node that answers every beat but takes minutes over a copy.

## Five faults

1. **A repair called back the node that was leaving.** A group that moves from A, B, X to A, B, J and loses A needs a newcomer. X has just given a replica up and already partners B, so it ranks first.
   The target B, X, J then has no third copy until J catches up. This fits the incident best: one move that never ended, and two voters of three dead.
2. **Repairs shared their three turns with all other moves,** and waited for the best newcomer's turn. A new node has the fewest replicas, so it is the best, and balancing has just used up its turns.
3. **Nothing timed a move.** It was turned only from a node that was dead or full.
4. **A dead voter stayed until every learner had a vote.** With one learner done and one lagging, the group had four voters, and the next death left two.
5. **A leader's three images at a time** could all be moves to the slow node.

## What changed

| Change | Of 11 tests, so many fail without it alone |
|---|--:|
| A node that keeps any move waiting is the last choice for a minute. | 8 |
| A late move of a group that has lost a copy gets another newcomer. | 4 |
| Repairs have three turns of their own. | 2 |
| A silent voter goes as soon as one learner has replaced it. | 1 |
| Images that a group lacks have a line of their own. | 1 |

The first three were tried against the nine cases of `RepairBeforeBalanceTest`, all of which failed before, and the last two against all.
In seven of those cases a node dies beside two crawling ones, and every partition is now whole 40 s later, of which 35 are the wait for a rebuild.

A move is late after 10 s, and a second more for each 4 MB. Each turn doubles that, so a cluster in which everything is slow still finishes. The times are not replicated, and no format changed.

| Option | Verdict |
|---|---|
| Judge progress by the sizes that nodes report | A node reports only a change of a fiftieth of its capacity, and shows nothing until its whole image is loaded. Sizes only choose between two newcomers, and say who had the data when the control group has a new leader. |
| Cancel all balancing while any node is down | A large cluster nearly always has one down, and the repair could still pick the slow node. |
| Turn every late move | Balancing would begin it again at once. So a move of a whole group, a drain's included, still waits for its slow node. |

The cost is that a node can now take part in six moves, and hold six images.

## Wrong guesses

- The first slow node had a thin link, which held up its beats too. It was marked down, and the old code repaired round it. With only its link to the control group left fast, its moves ended anyway, probably by a detour.
- The planner first repaired and then turned late moves. The repair called the leaving node back, which restarted the clock, and two cases of seven were late. That is how the first fault was found.
- The last two changes had no test of their own, as leaving each out showed. `RepairAmongMovesTest` came from that.

## A lone voter's dead addresses

`sim/run --seed 298 --focus members` had a related end. After a removal a partition had one voter, which then lost power. Such a replica may be an old copy from before the group grew, so it asks every `--join` address first, and three of those had left the cluster.

A map that the control group has just confirmed names every node that could know better. So the replica now asks for one, and stops waiting for addresses that it lacks, unless the control group may have lost moves.
A cluster that has shrunk to one node has nobody to confirm a map, and still waits. `RemovalBesideUnsureTest` has the case.
