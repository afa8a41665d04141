# A thousand nodes at full load

**The target is missed.** 1,000 nodes now carry 40,000 updates and 50,000 lookups a second through ten minutes of churn, with no failed request. But the p99s were 1,147, 121 and 389 ms, against limits of 1,000, 100 and 20.
The space had 256 partitions, not the default of 1,000, and 820 answers were checked, not 1,000.

## The questions for many machines

[A thousand nodes](a-thousand-nodes-under-churn.md) had carried only 1,000 updates a second, and missed the limits on acknowledgements and lookups even so. On one machine each has a thirtieth of a core, so only many machines can show the full load.

1. At 40,000 updates and 50,000 lookups a second, where does a run's time go?
2. What do the mesh and the control group cost then, and what do deaths, joins and drains add to the tails?
3. The first attempt collapsed in handshakes before its load began. Does the mesh now outlast the deploy?
4. The second was spoilt by leads that moved to cold nodes. With light leads left where they are, followers that practise and one door, do ten minutes of churn keep the limits?
5. With repairs that wait for no other move, relayed reports and the loader's own count of partitions, do ten minutes of churn keep them? Are lookups within theirs if services and drivers get the machines that lose least?

## Four attempts

All had 50 million edges, TLS and three replicas, on virtual machines of 8 cores, with four services and two drivers. Each node had about 1 GB and both compilers; earlier runs had only the quick one.
A round of churn lasts 70 s: three nodes of one machine are killed, five join and three are drained. Only the last two attempts shared their machines. Pairs are p50 / p99 in ms.

| | Machines | Partitions | Seconds, rounds | Freshness | Acknowledgements | Lookups | Nodes' time stolen | Outcome |
|---|--:|--:|---|---|---|---|--:|---|
| 1. 7e23dc73 | 40 | 1,000 | | | | | 11% | The mesh collapsed at the deploy. |
| 2. With the mesh mended | 50 | 256 | 130, 1 | 1,303 / 5,767 | 76 / 414 | 12 / 180 | 15% | No answers were checked. |
| 3. With practice, light leads that stay, one door and a pace of 125 ms | 50 | 256 | **600, 8** | **367 / 1,147** | **19 / 121** | **5.0 / 389** | 14% | Nothing failed; 820 answers were exact. |
| 4. With relayed reports and [ranks](who-goes-first.md); its layout had three doors and a pace of 400 ms | 50 | 1,000 | 148, 2 | 983 / 1,973 | 76 / 686 | 8.3 / 578 | 13% | Runs then stopped; 1,324 answers were exact. |

The fourth row is from the timeline's samples. The third's four changes came together, so the table does not say what each gains. The four cost about 360 core-hours.

## 1. A mesh that fed on its false alarms

The machines were already saturated: four loaders each polled `cluster status`, which costs every node a handshake, and 25 JVMs on each machine were compiling TLS. Then the space was deployed.
Within ten seconds each node had given up on 400 others, though the grid gives it 62. Ninety seconds later nodes had 1,000 sockets each, the control group had no majority, and nothing was recovering.
A node's loop spent nearly half of its time on handshakes, few of which ended, and a quarter counting the links that were opening.

**The wrong guess** was that new partitions greet each other. The cause was the search for [ways round a cut](round-a-cut-link.md). A link that is given up by mistake has a detour at once, so its helper seems to be a bridge.
All the helper's neighbours hear of that, dial it, and have it dial whomever they miss. Each handshake makes more beats late. A dial that timed out was made again at once, outside the limit of two at a time.

A node of a large cluster is now *swamped* while it beats slowly for lack of cores, or has had false alarms on five links in 10 s. It then:

- names and uses no bridges, and seeks one new way in each tick;
- keeps two handshakes under way at most, counting late ones and repeats, except with its partners;
- is as patient as it can be with links that no group needs.

`OverloadedMeshTest` stops 100 simulated nodes at random for up to 3 s, for 20 s. They made **5,130** dials before and **1,227** after. The simulator charges nothing for a handshake, so it shows the spread and not the collapse.
Its bound was first a guess of 1,000, and is now one dial for each link. The fourth attempt deployed 1,000 partitions without trouble, but it had ten more machines and one poller, so **the cure is not shown on machines alone.**

## 2. Leads that fled to cold nodes

Nodes called themselves slow for stolen time 881 times in under three minutes, and leads changed 1,217 times in 384 runs. A new leader's first share computed for 230 ms, where a warm one's took 2.
A machine's 20 nodes also recover together, and then all compile at once.

| The machine's stolen time | 0 to 10% | 20 to 30% | 30 to 40% | 50 to 60% | 60 to 70% | A new leader, anywhere |
|---|--:|--:|--:|--:|--:|--:|
| A subtree's share ends after, p50 / p99 in ms | 23 / 113 | 37 / 161 | 45 / 203 | 82 / 311 | 163 / 461 | 587 / 1,182 |

So in a large cluster, a node whose leads take under a tenth of a core now bears a loss of up to 45%. [Followers' practice](followers-that-practise.md) came at the same time, and cut the first share's computing to 3 to 5 ms.
The third attempt had 171 changes in its first 607 measured runs.

With 256 partitions the graph has six tiers. It got three doors and a pace of 400 ms, which suit a short chain. From six tiers on, a space now has one door and a pace of 125 ms.

## The table

The third attempt. Times are means in ms from a phase's opening, and shares are of the time up to the 90%. [The manual](../docs/internals/where-the-time-goes.md) defines the columns. Each node counts as a machine.

| Phase | Machines | Half | 90% | Last | Computing | Sending | Disk | Waiting: a core | its input | others | Why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Until the run is cut | | | | 65 | | | | | | 100% | |
| The door | 2 | 7 | 17 | 17 | 5% | 32% | 4% | 1% | 29% | 29% | It hears of the run after the coordinator. |
| Subtrees | 169 | 14 | 23 | 58 | 5% | 20% | 4% | 1% | 29% | 41% | Stolen time 70%, its commit 14% |
| Tier 2 | 46 | 10 | 20 | 48 | 6% | 19% | 4% | 1% | 25% | 45% | Stolen time 53%, late tuples 26% |
| Tier 3 | 23 | 11 | 20 | 38 | 8% | 18% | 4% | 1% | 28% | 40% | Stolen time 51%, its commit 24% |
| Tier 4 | 11 | 13 | 22 | 33 | 12% | 18% | 4% | 1% | 29% | 37% | Stolen time 47%, late tuples 18% |
| Tier 5 | 5 | 15 | 27 | 27 | 12% | 15% | 2% | 2% | 32% | 38% | Slower tasks, late tuples and stolen time, 23% each |
| The root | 1 | 10 | 10 | 10 | 18% | 42% | 5% | 1% | 34% | 0% | |
| Reports, and lines for a tier | | | | 46 | | | | | | | |
| Services show the run | 4 | 45 | 53 | 53 | | | | | | | Stolen time 74% |
| **Freshness, the mean** | | | | **396** | | | | | | | **The limit is about 75.** |

| Single requests | Typical | Slowest 1% | Worst | Limit | The slowest 1% |
|---|--:|--:|--:|--:|---|
| Freshness | 367 | 1,147 | 2,392 | 75 | 27 of the 600 seconds were over 1 s. Most that were traced had a new leader. |
| Acknowledgements | 19 | 121 | 1,237 | 6 | Mostly the seconds in which lookups were slow too. |
| Lookups | 5.0 | 389 | 2,327 | 2.1 | All came from a driver whose machine was losing a fifth. With both ends well, the p99 was 14. |

**The limit.** A round trip took 2 ms and a sync 0.4. Seven stages each need a hop and a commit, which is 25 ms, and their longest shares computed for 34. Add one commit and a hop for the services, and half of the longest stage as the wait for a run.

The chain **waits**: a stage's last partition computes for 3 ms, and takes 50. Among 169 leaders on 50 machines, one is always on a machine that has just been stopped.
Nodes' machines were 31% busy. Their loops took 34 cores, mostly for beats; compilers took 17, and all rules and replicas 10. The control group never showed in a run's time.

## 3. A new leader's handshakes

In the first 330 s of the third attempt, nine stages took over 400 ms, and eight of them had a new leader. Six of those spent most of the time waiting to hear of the stage, or for their tuples.
Probes, reports and claims went direct, and [standby links](a-thousand-nodes-under-churn.md#handshakes) join a coordinator only to its children's leaders. So their followers had to shake hands first.

| Option | Verdict |
|---|---|
| Standby links to every replica | Not built. Three nodes would each keep 768 links. |
| **Such a post goes by the relay unless the direct link is open** | Chosen. The standby link opens within 30 s, on nobody's path. |

With simulated handshakes of 700 ms, the worst freshness after a leader's death fell from 870 and 698 ms to 319 and 310, which is that of a calm spell. **On machines it has run only in the fourth attempt,** which differs too much to show its gain.

## What stands in the way

1. **Stolen time.** Even a ping to an idle machine had a p99 of 38 ms from the nodes, 25 from the services and 56 from the drivers. No software keeps a lookup's 20 ms there.
2. **One partition for each node is too many.** On the same machines, the last subtree took 203 ms with 1,000 partitions and 58 with 256, and compilers took 48 cores. The loader should stop at 256 where the graph fits, but it does not know the nodes' memory when it chooses.
3. **A group stayed a replica short.** In the fourth attempt, partition 783 lost its leader in the second round and the next one in the third, 70 s later. It then stood still, and so did all runs.
   A rebuild starts after 45 s and usually takes a few. One group was moving from before the rebuild to the end, and the second leader had lost touch for 32 s with a joiner whose machine was losing 58%.
   So a move to that joiner probably held the repair up, but the map's history was not kept, and **the cause is not known.** Five replicas, the default on 50 machines, would have outlived it.
4. **One or two lead changes a minute still cost half a second or more.** Whether relayed reports bring the p99 under 1 s needs the third attempt again.
