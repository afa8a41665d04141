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

## Choosing by expected time gains little

That run's table put the pile's cost at 100 ms of freshness, and advised that leads come back to a slow node as soon as that pays. **The estimate was wrong.** It took the robbed nodes' cores for as good as the others'.

The run itself gives a node's time in the tier of subtrees, in ms, by what it led and what it had lost a second before:

| Subtrees on 5 cores | Lost under 8% | 8 to 16% | 16 to 24% | 24 to 32% |
|--:|--:|--:|--:|--:|
| 1 | 44 | 53 | 61 | 66 |
| 4 | 57 | 75 | 89 | 98 |
| 7 | 89 | 110 | 124 | 145 |

So time grows with the cores plus the leads, and not only once the leads outnumber the cores. A second replay used that fit, that run's thefts, and the nodes' rule for a verdict, on six draws of 16 triples.
It comes close to the run, which had 151 ms and 230 moves a minute.

| Rule | The last node's mean ms | Its p99 | Moves a minute | Subtrees on the busiest |
|---|--:|--:|--:|--:|
| Nothing moves | 230 | 462 | 0 | 3.0 |
| As in that run | 146 | 305 | 221 | 6.8 |
| The fitted time in place of the old one | 145 | 305 | 183 | 6.9 |
| **That, with the loss averaged over 2 s** | 145 | 297 | 127 | 6.4 |
| The fitted time, and leads come back when that pays | 144 | 312 | 605 | 6.1 |
| The same with the average | 142 | 293 | 249 | 6.0 |
| The same, for a gain of a tenth only | 142 | 293 | 181 | 6.0 |
| The same, to any replica | 142 | 292 | 186 | 6.0 |

Coming back gains 3 ms for half as many moves again. When nodes read a quarter less than the replay assumes, it loses 7. It was not built. A triple with two robbed nodes has too few cores wherever its leads are; the cure for that is more cores.

## The moves themselves were the tail

Leaving out the minute after the death, these were the runs' mean freshness in ms, by what had moved just before:

| Moved | Runs | Mean | Over a second |
|---|--:|--:|--:|
| Nothing | 2,251 | 648 | 2% |
| A busy lead | 623 | 741 | 8% |
| **The coordinator** | 22 | 1,025 | 55% |
| The door | 4 | 1,245 | 2 of 4 |

The coordinator has almost no work, so it went at every verdict and came back after each: 25 moves in ten minutes. A new one asks all 256 partitions for a confirmed report before anything goes on, and every run in flight waited about 400 ms.
Staying costs far less. A run took 464 ms while the coordinator's machine lost under 5%, 484 at 25 to 30%, 508 at 30 to 35%, and over 600 beyond that.
So **a coordinator of 100 partitions or more now stays until its averaged loss is 40%.** Smaller spaces' moves were [cheap when measured](a-machines-real-speed.md#what-a-handover-costs), and keep the old rule. Making the roll call quicker would help a death too, but changes a protocol, and was not tried.

**Two leaks** also sent busy leads away without weighing them, and none came back until the verdict lifted:

- A node stays slow for at least 10 s after a spell. In that time, one sync or round trip that was halfway to its limit counted as another ailment, for which everything goes. The simulator showed this, with one sync of 33 ms.
- A lead's work is unknown for its first 5 to 10 s, and counted as none. So a relapse sent away all that had just come back.

How often either happened in that run is not known. `BusyLeadsTest` and `WideCoordinatorTest` cover all of this.

[The next run](where-the-time-goes.md#the-fourth-run) had worse hosts and larger nodes, so it does not show what this gained. The coordinator moved 10 times, busy leads no less than before, and the door's lead went round three replicas that all limped.
