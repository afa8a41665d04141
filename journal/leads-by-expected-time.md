# Leads that move by what they gain

## The problem

On [1,000 nodes](a-thousand-nodes-at-full-load.md#the-fifth-attempt), leads changed 1,552 times in ten minutes, though only 48 nodes died or left. [At two billion edges](leads-that-pile-up.md) nearly half of the nodes called themselves slow, and runs just after a move were the slow ones.

A run on 320 nodes, 20 to a machine, showed what is at stake. These are the times in ms from a stage's opening to the end of one partition's share.

| The leader | Mean | p99 |
|---|--:|--:|
| Its machine loses under 5% | 26 | 77 |
| 20 to 30% | 34 | 101 |
| 30 to 40% | 43 | 122 |
| 40 to 50% | 52 | 153 |
| Its first share after a change of leader | 87 | 437 |
| The same, on a node that has not led lately | 180 | 521 |
| That node's fifth to twentieth shares | 58 | 275 |

So leaving a machine that loses 30% gains 12 ms a run, and the move costs 60 to 150 once. The verdict decided that badly, in four ways:

- **Idle followers said that they lost nothing.** Only a working process measured its loss. The logs have lines such as "18% of the time, and its partners' 0%", on machines that lost 13% in the mean. So a lead could flee to a worse machine.
- A node had to be slower than *both* partners, so a lead stayed on one of two robbed replicas.
- Each lead came home 10 s after the spell, which doubled the moves and gained nothing.
- A replica that had been rebuilt seconds before, on a cold node, counted as a good heir.

## The replay

`tools/replay-thefts.py` draws theft as `tools/noisy.py` does. That has a correlation of 0.6 after 10 s and 0.26 after a minute, where the 320 nodes had 0.66 and 0.24. Its shares follow the table above, and a handover costs 60 ms in the mean.
With the old rule it has 214 moves a minute on 1,000 nodes, where the run had 155, and 210 at two billion edges, where the run had 230. It knows no deaths, collections or relays, so its p99s are far too low. Use it to rank rules only.

Figures are freshness in ms, mean / p99, and then moves a minute.

| Rule | 1,000 nodes | Two billion edges |
|---|---|---|
| Nothing moves | 592 / 991, 0 | 960 / 1,450, 0 |
| The verdict | 465 / 952, 214 | 721 / 1,316, 210 |
| A follower is 1.15 times as quick; home after a minute | 446 / 929, 303 | 698 / 1,174, 168 * |
| 1.25 times | 445 / 919, 228 | 707 / 1,200, 121 * |
| 1.4 times | 449 / 912, 175 | 723 / 1,230, 88 * |
| 1.9 times | 471 / 893, 98 | |
| **Home after ten minutes or more;** 1.4 and 1.25 times | **438 / 895, 116** | **703 / 1,247, 93** |
| Home after a minute, if a handover cost only 20 ms | 430 / 796, 175 | 692 / 1,164, 121 * |

The starred ones also have [replicas that flee](replicas-that-flee.md), which alone takes 40 off the p99.

**No rule gains much.** The best takes 5% off the p99, with half of the moves. The threshold hardly matters, since what an earlier move gains in the mean it pays for in the tail. Cheaper handovers are worth as much as any rule.

## Decision

From 48 partitions, and in a large cluster, a lead moves for theft when a follower would be clearly quicker, whatever the verdicts. It comes home after ten minutes, or sooner if that shortens the queues.
Every node tells what Linux says was stolen, which costs no waking. Where that figure explains the missed instants, the meter counts those in only one reading of eight.

Smaller spaces keep the verdict. One robbed node is their whole tail, and their moves are rare. The verdict also still serves status, readers, relays and all other ailments. It is as slow to lift as before, but no longer keeps leads from a node whose spell is over.

In the simulator, 24 nodes with 48 partitions lost time for two minutes, in two draws. Its nodes are never cold, and idle ones always knew their loss, so it shows only the count of moves.

| | Moves before | After | Freshness p99 before | After |
|---|--:|--:|--:|--:|
| All linked | 190, 125 | 68, 57 | 471, 462 | 454, 474 |
| With relays | 58, 75 | 46, 47 | 457, 457 | 468, 470 |

On nine real nodes with 48 partitions, 75 s of `tools/noisy.py --steal 0.085 --slice 10` gave 86 handovers before and 55 after. Freshness p99 was 1,417 and 1,204 ms, but that is one run each on four crowded cores, whose calm phases differed as much.

A wrong first try let any lead come home if the queues seemed to pay. A node counts a new lead as busy until it has measured it, so idle leads went straight back to the robbed node.

## What a handover loses

The simulator made 24 handovers of each kind of partition, in a chain of five tiers with hops of about 7 ms and handshakes of 100. Figures are the worst freshness in the second after, in ms, where a calm second has 350.

| | Usual | A follower's first, among 24 nodes that have no relays | That, with standby links |
|---|--:|--:|--:|
| The coordinator | 415 | **1,653** | 461 |
| The door | 360 | 668 | 479 |
| Any other | 350 | up to 653 | up to 409 |

The last column has 48 partitions and the others 25.

**The protocol loses little:** 45 ms for one partition, most of which its tier's slack hides, and 65 for the coordinator's roll call. **Handshakes were the cost.** Up to 80 nodes, a link closed after 20 idle seconds, and a node opens two at a time.
That may well be the 400 ms which each move of the coordinator cost at two billion edges, but links were not recorded there. Nodes of a busy space of 48 partitions now keep links to all its leaders. Loose beats slow down as links grow, so that adds few packets.

**Handing over just after a partition's share gained nothing.** The mean of the worst freshness was 352 against 350, and with slow workers 568 against 573. Runs follow each other so closely that the pause is no longer than the handover.
It is in the commit "Move leads among many by their gain, just after a run".

A door's clients still shake hands with a leader that they have never called, which delays those acknowledgements once. A node's first lead is still slow for some seconds, though it has practised.

A run at two billion edges, on quiet hosts and still without this rule and these links, had about 70 changes of leader a minute. A new leader's first share took 65 ms in the mean and 414 at p99.
Two of the worst spells were no handovers: a node was silent for a quarter of a second, and its groups elected others. Two that followed a verdict waited 280 and 585 ms for their tuples, and **were not traced.** A missing link to the door would explain them.

## Should small partitions live on the quiet machines?

Among 1,000 nodes a quarter hold nothing, so replicas could follow the quiet machines all the time. **The replay says that it does not pay.** Theft is half gone after 20 s, the best of three replicas is usually quiet already, and a copy stalls runs too.

| Replicas flee when most lose | Copies a minute | 256 partitions, if a copy costs a run 20 ms | If 100 | 64 partitions, 20 ms | If 100 |
|---|--:|---|---|---|---|
| Never | 0 | 438 / 895 | | 330 / 675 | |
| 35% | 14, or 5 of 64 | 435 / 888 | 440 / 941 | 327 / 684 | 329 / 716 |
| 25% | 29, or 14 | 434 / 875 | 445 / 965 | 325 / 682 | 330 / 781 |

At 18%, with 66 copies a minute, the p99 gained 2%. So it was not built, and in a large cluster replicas flee only from a loss of 35%, to nodes that already run their space.
