# Replicas that flee from robbed machines

## The problem

In [the fourth run at two billion edges](where-the-time-goes.md#the-fourth-run), all three of the door's replicas lost 35 to 39% of their time for three minutes. The door took 420 ms a run against 39, and its lead went round the three 19 times.

There were two causes. A verdict compared figures of half a second, and among three robbed nodes one is always far less slow for a moment. And a commit needs a majority, so no leader helps once two are robbed; but the control group never heard of theft.

## The lead stays

A follower that loses a fifth of its time now takes a lead only if it is half as quick again as the leader, by the averages of both two and ten seconds.
`RobbedReplicasTest` draws each of three nodes' loss anew every 1.5 s, from 12 to 62%. In 90 s the lead moved **25** times before, and **never** after.

The control group's own lead went at every verdict too, though no run waits for it. Each new leader forgets what nodes have reported, and counts a dead node's 30 s again. It now stays until the loss is 60%.

## The replicas move

Nodes report their loss over about ten seconds, once the upgrade is finalized. `Refuge` then uses the planner's ordinary moves.

| Question | Options | Chosen |
|---|---|---|
| When? | One robbed replica; a majority | A majority. Leads already deal with one. |
| Which partitions? | Those that the program names; all; by work and size | At work and at most 128 MB, the most work for each byte first. A subtree of 400 MB takes 10 s to copy, and a triple has eight. A coordinator counts as at work if its space is. |
| How far? | The whole triple, which makes no new set of nodes; until the majority is quiet | The second, with one or two copies in place of three. |
| Which replica goes? | The most robbed; a follower | A follower. A leader that is removed hands over to the voter of longest standing, which is robbed too. |
| Against flapping | A rest after each move; two thresholds | It leaves at 25%, for a host on which no node loses half of that. A rest would be forgotten by the next leader of the control group. |
| The balance of numbers | Let it work; bar robbed nodes; count an exile as at home | The last two. Otherwise it makes up for each small replica with any other, however large. |
| Afterwards | Stay; go home | Home, one at a time, once that has been spared for ten minutes. Each exile is one more set of nodes whose loss loses data. |

Three such moves are under way at most, and none begins during a repair.

## Results

In the simulator, a write to the robbed partition took 45 ms to the end of its run when all was well, 60 on the robbed triple, and 48 after the moves.

On real processes, `tools/noisy.py --nodes 9 --steal 0 --stuck 0.37 --waver --slice 15 --victims 0,1,2` robbed one triple, with a million edges, 18 partitions and 3,000 updates a second. Figures are p99s in ms, for freshness and acknowledgements.

| | Sound | The first 20 s of theft | Half a minute later |
|---|---|---|---|
| 0.7.0 | 717, 113 | 1,229, 358 | 680, 124 |
| Now | 942, 252 | 1,565, 295 | 655, 89 |

The three nodes gave four replicas away and led nothing. **But this is one run each on four cores of a crowded machine, and the figures show no gain beyond its noise.**

The simulator's storms rob one node at a time, so 300 seeds were also run with a build that reported made-up thefts. They made 603 such moves, and all passed.
