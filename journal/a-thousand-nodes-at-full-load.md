# A thousand nodes at full load

**0.8.0 [meets the target](#the-seventh-attempt-both-builds-on-the-same-machines) for freshness and acknowledgements. 0.7.0 missed it, as follows.** 1,000 nodes carry 40,000 updates and 50,000 lookups a second through ten minutes of churn, and every checked answer is exact. But neither of two such runs kept a limit.

| p99 in ms | Limit | Third attempt | Fifth, on nearly the released build |
|---|--:|--:|--:|
| Freshness | 1,000 | 1,147 | **2,196** |
| Acknowledgements | 100 | 121 | **494** |
| Lookups | 20 | 389 | **430** |
| Failed requests | 0 | 0 | **535** |
| Answers checked | 1,000 | 820 | 1,720 |

The fifth had worse hosts, and probably also [a slower way round robbed relays](#4-relays-on-robbed-machines).

## The questions for many machines

[A thousand nodes](a-thousand-nodes-under-churn.md) had carried only 1,000 updates a second, and missed the limits on acknowledgements and lookups even so. On one machine each has a thirtieth of a core, so only many machines can show the full load.

1. At 40,000 updates and 50,000 lookups a second, where does a run's time go?
2. What do the mesh and the control group cost then, and what do deaths, joins and drains add to the tails?
3. The first attempt collapsed in handshakes before its load began. Does the mesh now outlast the deploy?
4. The second was spoilt by leads that moved to cold nodes. With light leads left where they are, followers that practise and one door, do ten minutes of churn keep the limits?
5. With repairs that wait for no other move, relayed reports and the loader's own count of partitions, do ten minutes of churn keep them? Are lookups within theirs if services and drivers get the machines that lose least?

## Five attempts

All had 50 million edges, TLS and three replicas, on virtual machines of 8 cores, with four services and two drivers, or four in the fifth. Each node had about 1 GB and both compilers; earlier runs had only the quick one.
A round of churn lasts 70 s: three nodes of one machine are killed, five join and three are drained. Only the third and fourth attempts shared their machines. Pairs are p50 / p99 in ms.

| | Machines | Partitions | Seconds, rounds | Freshness | Acknowledgements | Lookups | Nodes' time stolen | Outcome |
|---|--:|--:|---|---|---|---|--:|---|
| 1. 7e23dc73 | 40 | 1,000 | | | | | 11% | The mesh collapsed at the deploy. |
| 2. With the mesh mended | 50 | 256 | 130, 1 | 1,303 / 5,767 | 76 / 414 | 12 / 180 | 15% | No answers were checked. |
| 3. With practice, light leads that stay, one door and a pace of 125 ms | 50 | 256 | **600, 8** | **367 / 1,147** | **19 / 121** | **5.0 / 389** | 14% | Nothing failed; 820 answers were exact. |
| 4. With relayed reports and [ranks](who-goes-first.md); its layout had three doors and a pace of 400 ms | 50 | 1,000 | 148, 2 | 983 / 1,973 | 76 / 686 | 8.3 / 578 | 13% | Runs then stopped; 1,324 answers were exact. |
| 5. With [repairs first](repairs-before-balance.md), the loader's own count of partitions, and [leads that move only for a lasting loss](leads-that-pile-up.md) | 50 | 256 | **600, 8** | **639 / 2,196** | **26 / 494** | **5.6 / 430** | 17% | 535 lookups failed; 1,720 answers were exact. |

The fourth row is from the timeline's samples. The third's four changes came together, so the table does not say what each gains. The five cost about 510 core-hours.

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

With simulated handshakes of 700 ms, the worst freshness after a leader's death fell from 870 and 698 ms to 319 and 310, which is that of a calm spell. In the fifth attempt a new leader ended the longest stage of only a tenth of the slow runs. But the change seems to have [a cost](#4-relays-on-robbed-machines) that the simulator did not show.

## The loader's count of partitions

On the same machines, the last subtree took 203 ms with 1,000 partitions and 58 with 256, and compilers took 48 cores in place of 17. The two layouts also differed in doors and pace.

| Rule above 128 nodes | Verdict |
|---|---|
| The same number for each node, as before | A run waits for the slowest of 1,000 leaders. |
| Always 256 | A large graph's partition might not fit a small node. |
| One for each 500,000 vertices, which is 34 here | Not measured. It would change the tiers too. |
| **256, or as many as keep one under a sixth of the smallest node's capacity** | Chosen. It allows 80 bytes an edge, and never exceeds the old count. |

The control group already has every node's capacity, so this costs one call. In the fifth attempt it gave 256 with no flag.

## The fifth attempt

Of 64 machines, the six that lost most in a trial of 20 s were given back. Services and drivers got the best eight, which had lost 0.1% at most.
**That was a wrong guess.** Over the ten minutes those services lost 10, 11, 17 and 41%, since a machine's loss says little about it two minutes later: the correlation was 0.22.
The worst service failed 535 lookups from second 135 to 145, while it was losing over half of its time and called itself overloaded. Another failed 1,603 requests in the warm-up.

Times are means in ms from a phase's opening, with the third attempt's in brackets.

| Phase | Half | 90% | Last | The last one's wait for tuples | Why the last was last |
|---|--:|--:|--:|--:|---|
| Until the run is cut | | | 102 (65) | | |
| The door | 7 (7) | 20 (17) | 20 (17) | 1 (1) | It hears of the run after the coordinator. |
| Subtrees | 18 (14) | 39 (23) | 114 (58) | **24 (2)** | Stolen time 54%, late tuples 16% |
| Tier 2 | 13 (10) | 36 (20) | 86 (48) | **26 (11)** | Stolen time 44%, late tuples 31% |
| Tier 3 | 14 (11) | 34 (20) | 66 (38) | **19 (5)** | Stolen time 47%, late tuples 29% |
| Tier 4 | 16 (13) | 35 (22) | 57 (33) | **17 (4)** | Stolen time 41%, late tuples 33% |
| Tier 5 | 27 (15) | 53 (27) | 53 (27) | 8 (3) | Stolen time 38%, its commit 22% |
| The root | 15 (10) | 15 (10) | 15 (10) | 3 (0) | |
| Services show the run | 67 (45) | 130 (53) | 130 (53) | | Stolen time 95% |
| **Freshness, the mean** | | | **710 (396)** | | **The limit is about 75.** |

Nodes' machines were 33% busy, and lost 30% or more in 23% of their seconds, where the third attempt's did so in 16%. Even a subtree on a machine that was losing under a tenth took 15 / 65 ms, against 12 / 37.
So the machines or their followers' were slower too, and **two clusters cannot say how much is the build's.**

Of 4,375 runs, 449 took over a second to gather, run and show. Their longest step was:

| A service's | A stage that a leader with 30% stolen ended | One that a new leader ended | Any other stage |
|--:|--:|--:|--:|
| 156 | 75 | 44 | 174 |

The churn is thus a small part. Only 48 nodes died or left, yet leads changed 1,552 times. All eight drains ended, and all partitions were healthy at the end.
All of the slowest 1% of lookups met a service whose machine was losing a fifth. The third of lookups that met no hindrance had a p99 of 11 ms.
In the last six minutes, when only one service was badly robbed, the timeline's samples had p99s of 1,766, 62 and 71 ms.

## 4. Relays on robbed machines

Waits for tuples grew most: twelvefold for the last subtree. A door's tuples reach a subtree through one of two relays, whose nodes follow from the order of joining. The table gives a subtree's mean wait in ms.

| The first relay's machine loses | Under 10% | 30 to 40% | 40 to 55%, and only it limps | 40 to 55%, and both limp | Over 55%, and both limp |
|---|--:|--:|--:|--:|--:|
| Third attempt | 0.05 | 0.4 | 0.1 | **0.6** | **0.6** |
| Fifth | 0.2 | 1.9 | 0.7 | **10.7** | **24.8** |

Most columns differ about fivefold, but those with two limping relays by 18 and 45 times. There a post goes direct if that link is open, and otherwise through a relay that limps.
So the third attempt must have had direct links. The likely reason is that a new leader's claims opened them, and that [relaying those](#3-a-new-leaders-handshakes) has ended this by accident.
Links were not recorded, so **this is an inference.** It was found after the release's runtime was frozen, and nothing was changed.

The cure to try is to open the direct link in the background when both relays limp, unless the node is swamped. The last partitions' waits for tuples add up to 98 ms a run, against 27, which bounds the gain.

## What stands in the way

1. **Stolen time.** In the third attempt, even a ping to an idle machine had a p99 of 38 ms from the nodes, 25 from the services and 56 from the drivers. No software keeps a lookup's 20 ms there.
2. **Each stage waits for the slowest of many machines,** and with relays and followers a subtree depends on three. Half of the subtrees end after 18 ms and the last after 114.
3. **Freshness counts the slowest service,** which showed a run after 130 ms where half had after 67.
4. **No two builds have shared a cluster for ten minutes each.** The next run should compare the cure for relays with this build on the same machines.

## The sixth question

Spinning cores [lost 2% of their time](where-the-time-goes.md#what-the-hosts-allow), and the same machines 20% under our load. Every cure for the tail depends on why.

1. Does "stolen" time follow our own wakings, from an empty machine to idle nodes to the load? Then fewer wakings cure it, and moving leads only moves it.
2. How long is one stop, and does it hit one core or the whole machine?
3. Which hops of the chain wait for it in today's build?

One machine has no such hosts. Sixteen machines of 20 nodes have the same 256 partitions and the same chain as fifty, for a third of the cost.

## The sixth attempt, on 320 nodes

f9dd753e, before this release's work on speed, with two services and two drivers (AMD family 26). No answer was checked, and no request failed. It cost 65 core-hours, of which a false start took 22:
a new cluster was begun while the old one's nodes still ran elsewhere, and `cluster create` rightly refused.

| p50 / p99 in ms | Seconds | Freshness | Acknowledgements | Nodes' machines: busy, stolen | Loops' cores: ran, waited for one |
|---|--:|---|---|---|---|
| 256 partitions, two rounds of churn | 180 | 582 / 1,942 | 34 / 240 | 54%, 13% | 16, 36 |
| 64 partitions, which get three doors and a pace of 400 ms; no churn | 144 | 492 / 860 | 34 / 97 | 29%, 12% | 11, 5 |

1. **Stolen time follows our wakings.** Empty machines lost 1%. With 20 nodes and no traffic at all they lost 17% on average, and the worst 59%. Each then made about 50,000 context switches and sent 25,000 TCP segments a second, its tunnel's included.
2. **It is not a stop of the machine,** which is how `tools/noisy.py` and the simulator had imitated it. On seven machines, a real-time thread on each core slept 5 ms at a time for a minute. It was over 3 ms late 16 to 880 times, on one or two cores at once, and never by more than 33 ms.
   So the loss is spread over very many short delays, and a chain pays for each hop and each waking.
3. **Threads mostly waited for each other.** With 256 partitions, compilers ran 20 cores, loops 16 and workers 10. The last partition of a stage computed for 2 to 11 ms, heard of its opening after 4 to 33, and waited 9 to 35 for its commit.

Two cheap cures were tried in the second row's run, and neither is in the product:

| Trial | Result |
|---|---|
| The optimizing compiler's thresholds raised 10 to 20 times, on every other machine | Compilers took 1.6 cores against 3.9, but loops 7.2 against 4.1, and a subtree computed for 16 ms against 8. Profiled code is too slow to stay in. Those machines also lost more, 15% against 10. |
| Short scheduler slices for the loop and the syncer; then also compilers in the idle class. By turns of 6 s, on all machines | A run took 255 ms as it was, 233 with the slices and 254 with both, which is noise. |

## The seventh attempt: both builds on the same machines

The question was the fourth one above: what do [shortcuts](shortcuts-past-relays.md), [quiet links](quiet-links.md), [a shorter chain](a-shorter-chain.md) and [the new rule for leads](leads-by-expected-time.md) gain over 0.7.0, when the hosts are the same?

8a15691f ran first, and then 2fb2c5ce, each with its own driver and its own load of `generated:50000000:73`, and the same eight rounds of churn. There were 50 machines of 20 nodes, four services and two drivers (AMD family 25). The two cost 263 core-hours.
Each is one run of 600 s, and the changes came together; their own entries have what each gains alone. No request failed, and each run's 1,720 checked answers were exact.

| p50 / p99 / worst, in ms | Target at p99 | 0.7.0 | Now |
|---|--:|---|---|
| Freshness | 1,000 | 257 / **1,155** / 2,261 | 186 / 418 / 938 |
| Acknowledgements | 100 | 18 / 62 / 179 | 14 / 58 / 203 |
| Lookups between pairs | 20 | 3.6 / **28** / 173 | 3.2 / **27** / 207 |
| A bare packet from a service, p99 | | 23 | 24 |
| Time stolen from nodes, services and drivers | | 7%, 8%, 5% | 6%, 6%, 4% |
| The nodes' machines were busy | | 32% | 22% |
| Cores of the nodes' loops: ran, and waited for one | | 34, 14 | 22, 7 |
| Changes of a busy partition's leader | | 438 | 238 |

**These hosts were far quieter than the fifth attempt's,** where 0.7.0 had 2,196 ms and lost 17%. So about half of the way from there is the hosts', and the new build has not met such bad ones.

Times are means in ms. A tier's count from the end of the one before, so one that worked ahead has negative ones.

| Phase | Machines | Half | 90% | Last | 0.7.0's last | Computing | Sending | Disk | Waiting: a core | its input | others | Why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Until the run is cut | | | | 67 | 62 | | | | | | 100% | The pace is 125 ms. |
| The door | 2 | 4 | 15 | 15 | 14 | 8% | 33% | 3% | 1% | 17% | 38% | Its commit 50%, a late opening 42% |
| Subtrees | 216 | 11 | 15 | 31 | 47 | 8% | 23% | 4% | 0% | 32% | 33% | Its commit 30%, a late opening 24%, stolen time 23% |
| Tier 2 | 33 | -11 | -2 | 8 | 75, in three tiers | 1% | 13% | 1% | 0% | 1% | 84% | Its commit 60%, more work 21% |
| Tier 3 | 5 | -3 | 13 | 13 | 23 | 13% | 16% | 1% | 2% | 1% | 67% | Slower tasks 34%, its commit 32% |
| The root | 4 | 3 | 9 | 9 | 9 | 8% | 13% | 1% | 0% | 30% | 47% | Its commit 84% |
| Reports, and lines for a tier | | | | 19 | 23 | | | | | | | |
| Services show the run | 4 | 19 | 27 | 27 | 34 | | | | | | | Stolen time 21% |
| **Freshness, the mean** | | | | **188** | **287** | | | | | | | **The limit is about 60.** |

**The limit** is counted as in the first table: five stages of a hop and a commit take 18 ms, their longest shares computed for 30, and the services' hop and the wait for a run add about 12.
The last partitions' waits for tuples add up to 1 ms a run, against 16. The stalest 1% of updates had runs of 337 ms, against 1,125, and waited 103 for their cut, against 377.

### What stands in the way now

1. **Lookups.** A bare packet from a service takes longer than their limit at p99. Of the slowest 1%, 86% met a service whose next packet took 10 ms. The two thirds that met no hindrance had a p99 of 13 ms.
2. **The pace** is over a third of the mean. A shorter one costs every partition more commits and wakings, which is what the hosts charge for. It was not tried.
3. **The nodes' machines still use 88 cores for 9 of rules.** Loops take 22, and a thousand compilers 16.

Neither the first attempt's collapse of the mesh nor the fourth's stalled repair showed in these runs or the fifth, so they have left the known issues.
The sixth attempt had suggested a smaller count of partitions. It was not run here, since 256 now keep the limits, and put replicas on 766 of the nodes.
