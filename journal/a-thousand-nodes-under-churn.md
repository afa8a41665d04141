# A thousand nodes under churn

## The question for many machines

Freshness p99 was [3.0 s among 1,000 nodes](small-machines.md#1000-nodes), and the long waits after joins and drains were never traced.
On one machine those nodes have a thirtieth of a core each, one disk and no TLS, which hides the waits among others.
Which stage waits, and for what, after a kill, a join and a drain?

## The traced run

3d10e1a0, with a patch that printed the coordinator's steps. Thirty virtual machines of 8 cores had 1,000 nodes with the small JVM's flags, heaps of 434 MB and TLS.
50 million edges lay in 1,000 partitions of three tiers, at 1,000 updates a second for 165 s. In each of two rounds three nodes were killed, five joined and three were drained.
The machines' hosts stole 5% of the median machine's time, and 50% of the worst one's.

Freshness was 598 ms at the median, **2,458 at the p99** and 3,752 at worst. No request failed, and 108 checked answers were exact. A usual run took 300 to 450 ms in five stages.

| Second | After | The coordinator stood still for, ms | While |
|--:|---|--:|---|
| 59 | replicas of the dead were rebuilt | 1,819 | every tier was idle, and no run was cut although writes waited |
| 97 | a kill | 775 | a stage of tier 1 was open |
| 146 | drained nodes left | 928 | a stage of tier 1 was open |
| 149 | nothing known | 1,089 | no run was cut |
| 159 | nothing known | 645 | no run was cut |

The coordinator asks again every 450 ms at this size, so these look like lost messages. Nodes also called themselves slow 610 times, and handed over their leads.

## Handshakes

That guess did not fit: the waits did not end at multiples of 450 ms. The simulator, in which a connection opened as fast as a frame travels, had never shown them either.
But three of the five held a handover by one of the first thirty nodes, which probably led the partitions to which 32 others report. And only 27 and 33 nodes had a link to two that left, where the grid allows 62.

So a new leader had to open dozens of TLS links, [two at a time](thirty-machines.md#tls), while every run waited. Now the nodes of a busy large cluster keep *standby links* (`host.StandbyLinks`):
to their row and column, and to the leaders that report to any group of which they hold a replica.

These are 48 simulated nodes that route through relays, with 48 partitions of the tests' `Pyramid` under `SteadyWrites`. A hop takes about 2 ms, a sync 5, and a connection 30 more.
Each cell is the worst freshness in ms around each of three events, from one seed. The third drain is of the coordinator's node. A calm spell had 315 to 400.

| | Drains | Joins |
|---|---|---|
| Before | 324, 399, **1,014** | 450, **878**, 508 |
| Standby links, opened within 30 s | 393, 398, **897** | 479, 347, **954** |
| And a node asks for no lead until it has tried them (another seed, after other faults) | 407, 414, 410 | 416, 418, 437 |

The second row failed because a new replica takes the lead within seconds. Three smaller changes came with it, and have no figures of their own.
Posts avoid a node that the map calls down or gone, since one was sent to a node that had left 75 s before. A node that drains or stops is no relay.
And the grid's width is a power of two, since a join past any square number used to replace nearly every link. That still happens at 128 and 512 slots.

| Not built | Why |
|---|---|
| Open more links at once | The handshakes would still be on the run's path, and they once stalled a cluster for good. |
| Send through the old leader meanwhile | It may be dead or slow, and two paths reorder reports. |
| Keep posts until a receipt, and route them again when a link fails | No wait that was traced needed it. |

## Beats are most of the packets

Among 200 simulated nodes, each sent these frames a second, at four runs a second:

| Beats | Entries and their answers | Notices of commits | Probes and reports | Chunks and their acknowledgements |
|--:|--:|--:|--:|--:|
| 243 | 43 | 18 | 23 | 10 |

One real machine agreed: it used 2.9 cores and sent 11,000 packets a second without traffic, and 3.7 and 12,500 with it. So idle partitions cost little beside idle links, and standby links add to those.

Now a link between nodes that share no group beats slowly while it carries nothing. A frame brings the next beat forward, and its sender counts on that, so a dead relay is doubted soon after its first use.
But until the slow beat is missed, each stage may meet that relay on another link. On the 48 nodes:

| Idle beat, ms | A node's beats a second | Worst freshness after a power cut, ms |
|---|--:|---|
| 200, as before | 143 | 472 to 733, in 24 cuts |
| **600** | 101 | 509 to 773, in 24 |
| 1,000 | 92 | 492 to 929, in 24; 1,367 once in an earlier run |

## The second run on machines

The same load and churn ran on thirty other machines, with both changes and some unrelated ones. Their hosts stole up to 40% of a machine's time. Each column is one run.

| | Before | After |
|---|--:|--:|
| Freshness p50, **p99** and worst, ms | 598, **2,458**, 3,752 | 643, **1,417**, 2,277 |
| Times that the coordinator stood still for over 0.6 s | 5 | 1 |
| A usual run, ms | 350 | 378 |
| The median machine's busy cores | 4.0 | 4.3 |
| Its packets a second | 13,800 | 16,300 |

No request failed, and 108 checked answers were exact. **The p99 still misses 1 s, and the packets rose.** One node had 71 links, so the slower beat probably only paid for part of the new ones.

The one stall took 1,250 ms, just as a drain was ordered. By the logs, that was chance: a slow node began to hand over just as its followers gave it up for a moment. A follower without a leader ignores the word to take over,
and a leader serves nobody until it abandons a handover, after 1.2 s. Now it repeats the word at each tick, and whenever messages may have been lost. That has not run on machines.

A trial with 84 real nodes and TLS on one machine showed nothing. Other work filled its cores, nodes waited for a processor 97% of the time, and runs took tens of seconds. No run of the old build under traffic was made to compare.

## What is left

39 of the 165 seconds had a p99 over 1 s, and only four of them were near that stall. In the others, ordinary runs were slow: each of five stages waits for the slowest of its leaders,
on machines that are half busy before any work. The top tier's first stage took about 120 ms, for 75 in the first run, which was not explained.

Two cuts were not tried. Links that carry only the map's calls beat every 50 ms, as partners do, which is roughly an eighth of all beats. And partners could beat half as often, which would double the time to notice a dead machine.

## The third run on machines

The question: are the slow ordinary runs the protocol's, or those of machines that are half busy before any work? Twice as many machines tell those apart. The repeated handover has also not run on machines, and no run of this release has lasted ten minutes.

4b6fc1ee, with the same patch, ran on sixty machines of 8 cores for 600 s, on a new graph of the same size. In eight rounds, 24 nodes were killed, 40 joined and 24 were drained. No request failed, and 120 checked answers were exact.

| ms | p50 | p99 | p99.9 | Worst |
|---|--:|--:|--:|--:|
| Freshness | 451 | **770** | 1,098 | 1,499 |
| Acknowledgements | 28 | 138 | 270 | 627 |
| Pair lookups | 2.5 | 31 | 68 | 138 |

**Freshness keeps its limit, so it was mostly the machines.** The median one was a third busy, a usual run took 250 to 280 ms, and 8 of the 600 seconds had a p99 over 1 s. This says nothing of thirty machines, which were not tried again.
Acknowledgements and lookups missed the main job's limits. The worst node's machine lost 42 to 50% of its time to its host. The one service's lost up to 26%, and its two worst minutes were those of the lookups too.
