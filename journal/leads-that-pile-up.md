# Leads that pile up

## The problem

In the [second run at two billion edges](where-the-time-goes.md#the-second-table), only 29 of 48 nodes led subtrees. The busiest had 3.2 to 4.4 times the mean node's work in them, and there were 13,807 handovers in 31 minutes.

Fixed triples of replicas were blamed. But the nodes' logs show that **22 to 31 of the 48 called themselves slow at any time** in the last 20 minutes, nearly all for stolen time. No placement can spread half of the leads.
Often two nodes of a triple had given everything to the third. A node that was 1.4 times as slow had made its partner three times as busy.

## A model on the runs' own figures

It replays each node's stolen time from both runs, every half second, with the second run's work for each subtree, and with the nodes' rule for a verdict. A node works on three subtrees at once.
A figure is the mean time of the slowest node, where a usual subtree takes 1. Stolen time is a share of all the cores' time, and in brackets of the time that they were wanted, which overstates it on idle nodes.

| Partners | A slow node's leads | First run's machines | Second run's | Handovers a minute |
|--:|---|---|---|---|
| 2 | Stay | 2.69 (4.23) | 3.09 (5.90) | 0 |
| 2 | All go | 2.26 (2.85) | 3.30 (5.04) | 131, 226 |
| 4 | All go | 2.66 (3.04) | 3.13 (4.43) | 151, 232 |
| 6 | All go | 2.51 (3.06) | 2.92 (4.22) | 166, 250 |
| 12 | All go | 2.25 (2.85) | 2.89 (4.10) | 165, 259 |
| **2** | **Go while that pays** | 2.20 (2.47) | 2.84 (4.93) | 30, 130 |
| 6 | Go while that pays | 2.11 (2.54) | 2.70 (4.06) | 31, 105 |

On the second run's machines, handing over everything may have been worse than doing nothing.

## Decision

**A busy lead moves for stolen time only while that pays.** Beats now tell a node's cores and busy leads. More of those than cores make a node slower in proportion, and that is weighed against the theft.
The busiest leads go first, since they are the longest links of the chain. Idle leads all go, and so does everything from a node with a slow disk or slow links.

**Triples stay.** Six partners would gain about 5% more in the model, or from nothing to 18% by the other measure. Their price is certain:

| | 2 partners | 6 |
|---|--:|--:|
| Pairs of 48 nodes whose loss stops every run | 48, or 4% | 144, or 13% |
| Sets of three whose loss loses data | 16 | 48 |
| Links that beat among 1,000 nodes | 1,000 | 3,000 |
| [Packets a second](two-machines-lost.md) on twelve nodes | 207,000 | 256,000 |

So a dead node's leads still go to its two partners, until its replicas are rebuilt.

## On real processes

`tools/stolen-time.sh` has six nodes of two cores, of which one loses 36% of its time, at 80,000 updates a second. Two copies ran at once on 32 idle cores, three times, with 25 s for each phase.
Figures are p99s in ms, sound and then robbed. The second row also has [practice](followers-that-practise.md).

| | Freshness | Acknowledgements, robbed |
|---|---|---|
| All go | 848, 469; 647, 586; 432, **655**; 451, 473; 444, 436; 459, 444 | 34 to 60 |
| While that pays | 487, **868**; 490, **1,073**; 664, 438; 635, 432; 453, 498; 461, 533 | 34 to 73 |

**This rig shows no gain, and may show a loss.** The aim is a rise of a quarter at most. It was missed in one run of six before, and in two now. Those two ran together, and sound phases had such spikes in pairs too, so the shared machine may be their cause.
But their medians also rose, by 7 and 11%. One slow node in six makes no pile, and a robbed node of two cores has little left beside its followers' work.

Counting the theft twice would hand everything over there. In the model it gives up half of the gain: 3.02, between 2.75 and 3.30. It was not built, since a pile costs a large cluster far more.

## At two billion edges

[The third run](where-the-time-goes.md#the-third-table) had half as many moves, and nearly the same pile: 3.3 times the mean work on the busiest node, against 3.5. The model had promised more.
Probably leads leak away whenever a move pays for a moment, and none returns while its node is called slow. That was true of 17 to 26 nodes at any time.
