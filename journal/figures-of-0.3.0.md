# The figures of 0.3.0, beside those of 0.2.0

## Method

Both releases ran in turn, the older first, on an otherwise idle AMD EPYC virtual machine of 32 cores, each with its own driver. 0.2.0 is a0f504c.
The goals were relay within 3% of 0.2.0, and the main job at 130,000 updates a second.
**The last run missed the second, and left the first unsettled.** The sections after it are of earlier commits.

## The last run, at 3e9621ef

[performance.md](../docs/performance.md) has its tables. Each pair loaded the same files (seeds 15561 to 15563, and 15564 for the long run), and both releases had the newer
`main-job.sh`, which gives the service a session of its own. Two small fixes came after this commit, to traces and to a service's start.

The virtual cores waited for their host for 253, 59 and 33 s in the turns of 0.2.0's main job, which also held both releases' tiny tasks. In 0.3.0's they waited for 270, 598 and 553 s, and for 682 s in the long run.
We have only those sums. The bad rows come in stretches, and most use fewer of the nodes' cores than the good ones, which fits the host; it does not prove it. **They count as failures.**

| 0.3.0, medians in ms | Freshness | Acknowledgement | Pair lookups |
|---|---|---|---|
| 40,000, new service | 128, 410, 113 | 17, 62, 15 | 2.1, 16, 1.8 |
| 40,000 | 118, 101, 103 | 16, 14, 14 | 2.0, 1.8, 1.8 |
| 80,000 | 317, 174, 868 | 40, 22, 109 | 10, 3.0, 639 |
| 100,000 | 631, 212, 807 | 85, 26, 115 | 185, 3.4, 655 |
| 130,000 | 799, 315, 737 | 115, 43, 106 | 533, 8.3, 471 |
| 60,000 for 10 minutes | 114 | 15 | 2.1 |
| 0.2.0 at 40,000 | 338, 340, 257 | 20, 20, 14 | 3.1, 2.3, 2.0 |

The long run was to take the highest rate that had passed twice, and else 60,000. Its largest node stayed at 3.6 GB from the second minute, and its service at 6.6.

| Goal | Must | Measured | |
|---|--:|---|---|
| The main job's number | 130,000 | 40,000, for 20 s | missed |
| Cores at 40,000 | 7 | 10.5 to 11.7 | missed |
| Nodes and service at 40,000, as three times the largest node and the service | 15 GB | 17 to 19 | missed |
| Freshness p99 at 40,000, warm | 200 ms | 206, 168, 168 | met twice |
| Lookups' p99.9 at 40,000, warm | 15 ms | 35, 9.0, 8.7 | met twice |
| New York: a lookup, a lone update, one in runs | 10, 80, 3.5 µs | 11 to 12, 145 to 159, 3.9 to 4.2 | missed |
| Relay, against 0.2.0 | -3% | -5%, -30%, -37%; again, +18%, +24%, +2% | unsettled |

**Relay's loss did not repeat.** Right afterwards the same two commits ran only `relay`, in turn, with under 0.1 s of waiting for the host: 9.1, 9.8 and 9.9 million against 7.8, 7.9 and 9.7.
With G1's own tenuring and 8 mixed pauses, 0.3.0 ran 7.9, 8.3 and 9.3. We do not know why the first set differed. The other rows were not repeated.

## Tiny tasks, at f0959487

`scripts/tiny-tasks.sh relay bank hot-bank short-hot few lone`, in that order on one cluster. Every counter and account was exact.
One later fix to rounds, which bank uses, is not in these figures.

| A second | 0.2.0 | 0.3.0 | Medians |
|---|---|---|--:|
| relay | 9,603,490; 9,203,933; 8,768,123 | 8,257,631; 9,244,657; 9,690,605 | +0.4% |
| bank | 324,001; 279,397; 300,641 | 454,329; 540,199; 534,194 | +78% |
| hot-bank | 159,354; 132,534; 136,833 | 181,268; 171,030; 186,857 | +32% |
| short-hot | 5,522,378; 4,793,101; 4,827,811 | 4,536,719; 3,892,602; 3,767,578 | **-19%** |
| few | 798,214; 784,712; 761,511 | 822,657; 747,365; 722,864 | -5% |
| lone | 2,172; 2,231; 2,275 | 2,209; 2,086; 1,776 | -6% |

Hot lost in every pair. [Part of the cause](cost-of-a-tiny-task.md) was found later.
Bank's median delay rose from 20 to 24 ms to 56 to 66, while its p99 fell to a sixth. Hot-bank's oldest waiting task rose from 282 to 339 ms to 419 to 460.

## The main job, at ad8fb1df

The generator changed between the releases, so both loaded the same files: 49,774,629 edges from seed 13171. Traffic had seeds 13172 to 13174. Each run had a
new cluster and service, and then `--seconds 20 --warm-up 5` at each rate in rising order. 0.2.0 had two runs, and none at 200,000, for lack of time.
Each row checked 12 answers, and all were exact. Delays are p50 / p99 / p99.9 in milliseconds; a dash is a percentile among the failed requests.

| Rate | Release, run | Freshness | Acknowledgement | Pair lookups | Failed updates; lookups | Cores: nodes, service, driver |
|--:|---|---|---|---|---|---|
| 40,000 | 0.2.0, 1 | 244 / 354 / 381 | 15 / 45 / 59 | 1.9 / 8.6 / 44 | 0 | 5.7, 5.8, 1.9 |
| | 0.2.0, 2 | 281 / 453 / 514 | 17 / 55 / 65 | 2.3 / 9.7 / 38 | 0 | 6.1, 7.0, 2.2 |
| | 0.3.0, 1 | 175 / 251 / 272 | 24 / 54 / 63 | 1.9 / 9.3 / 41 | 0 | 5.6, 9.2, 1.9 |
| | 0.3.0, 2 | 163 / 241 / 272 | 22 / 52 / 61 | 1.9 / 8.4 / 14 | 0 | 5.6, 8.0, 1.8 |
| | 0.3.0, 3 | 177 / 270 / 293 | 24 / 58 / 67 | 2.0 / 9.5 / 32 | 0 | 5.8, 8.5, 2.0 |
| 130,000 | 0.2.0, 1 | 717 / 1,016 / 1,065 | 102 / 198 / 243 | 2,638 / 4,145 / 4,325 | 0 | 7.9, 13.6, 4.9 |
| | 0.2.0, 2 | 852 / 1,311 / 1,466 | 120 / 252 / 297 | 5,374 / 6,849 / 6,914 | 0 of these; a 429 was reported | 8.2, 12.8, 4.9 |
| | 0.3.0, 1 | 598 / 856 / 913 | 123 / 222 / 268 | 3,490 / 5,374 / 5,571 | 0 | 8.8, 13.8, 4.8 |
| | 0.3.0, 2 | 438 / 606 / 647 | 99 / 175 / 198 | 358 / 778 / 823 | 0 | 8.4, 14.0, 5.0 |
| | 0.3.0, 3 | 487 / 655 / 700 | 105 / 189 / 221 | 860 / 1,638 / 1,679 | 0 | 8.3, 14.0, 4.9 |
| 200,000 | 0.3.0, 1 | 950 / 1,368 / 1,597 | 223 / - / - | 14,156 / - / - | 62,000; 1,405,296 | 10.2, 12.2, 5.2 |
| | 0.3.0, 2 | 664 / 885 / 950 | 162 / 272 / 311 | 9,306 / - / - | 0; 599,317 | 9.6, 12.8, 5.4 |
| | 0.3.0, 3 | 750 / 1,016 / 1,131 | 179 / 322 / - | 10,748 / - / - | 12,200; 889,108 | 9.6, 12.6, 5.2 |

Sampled every 30 s, the largest node had 3.9, 3.9 and 3.8 GB, the service 7.2, 6.1 and 6.3, and the data folders 8.0, 7.8 and 7.8. The virtual cores waited for their host for 39 and 77 s in all in 0.2.0's runs,
and for 34, 7 and 32 s in 0.3.0's. The run that waited least was 0.3.0's best.

**We expected a cheaper service, and it was dearer:** 8.0 to 9.2 cores at 40,000, against 5.8 and 7.0. At 130,000 it served more lookups than 0.2.0's on a few percent more cores.
It also [rehearses for less time](lookups-near-the-roofline.md#the-start), so it may still have been compiling.
One more run, at 06c55996 with seed 13421 and 50,146,173 edges, repeated that rate three times for 25 s. The service took 9.4, 4.9 and 4.9 cores, so the
extra cost ends within a minute, and a warm service costs what 0.2.0's did over 10 minutes (5.0). It then passed 80,000, with a p99 of 320 ms for freshness, 74 for acknowledgements and 11 for lookups.

## What 0.2.0 measured

These tables were the manual's at that release. In them, "now" and "today" mean 0.2.0.

### The main job

**40,000 updates and 50,000 lookups a second held for 10 minutes, on 10.8 cores:** 5.7 for three nodes and 5.0 for one
service. The driver took 1.8 more. [main-job.md](../docs/internals/main-job.md) defines the job, and
`scripts/main-job.sh --rate 40000 --warm-up 0` runs it: a new cluster, a load, a new service, and full load from the first
second. This is one run at commit 104f1d7, with default settings, on an otherwise idle AMD EPYC virtual machine with 32 cores,
128 GB and one disk. The graph had 49,781,272 edges (seed 7162).

| Milliseconds | Count | p50 | p99 | Limit on p99 | p99.9 | Worst |
|---|--:|--:|--:|--:|--:|--:|
| freshness | 24,000,200 | 191 | 381 | 1,000 | 483 | 680 |
| acknowledgement | 24,000,200 | 11 | 41 | 100 | 70 | 178 |
| lookups from origins | 14,999,703 | 1.8 | 7.4 | 20 | 14 | 78 |
| lookups between pairs | 14,995,083 | 1.9 | 7.4 | 20 | 14 | 77 |
| of those, across the country | 449,817 | 2.0 | 7.7 | | 15 | 57 |

No request failed, and all 84 sampled answers (`--checks 84`) equalled Dijkstra's at their runs. An update cost 0.42 tasks.
About 1.4 ms of each median is the driver's own. Loading took 132 s, and the service listened after 20 s.

| After about | 0 min | 2 min | 4 min | 6 min | 8 min | 10 min |
|---|--:|--:|--:|--:|--:|--:|
| the largest node's memory, GB | 5.7 | 5.7 | 5.7 | 5.7 | 5.7 | 5.7 |
| the service's memory, GB | 9.4 | 9.9 | 9.9 | 9.9 | 9.9 | 10.0 |
| the three data folders, GB | 12.3 | 12.7 | 12.9 | 12.7 | 12.7 | 12.7 |
| requests open | | 19 | 11 | 0 | 27 | 21 |

The index is 2.7 GB, and most of the rest of the memory is room for garbage. A node that has replayed its log after a restart takes 7.2 GB.

#### Against the baseline

Runs from the first second as above, taken in turn with release 0.1.0 (commit 9b19612) on that machine. Each pair had a fresh graph
of 50 million edges (seeds 7161 to 7163), and each side used its own driver. Delays are p99 in milliseconds; bold ones miss their
limit. Each short run checked 24 answers, and all were exact.

| Run | Seconds | Freshness | Acknowledgement | Pair lookups | Slowest lookup | Nodes' cores | The service's |
|---|--:|--:|--:|--:|--:|--:|--:|
| 0.1.0, 1 | 30 | **1,004** | **164** | 19 | 108 | 7.1 | 8.5 |
| 0.1.0, 2 | 30 | 533 | 73 | 11 | 116 | 6.1 | 7.0 |
| 0.1.0, 3 | 30 | 387 | 67 | **27** | 186 | 5.9 | 7.2 |
| now, 1 | 30 | 490 | 56 | 12 | 74 | 6.1 | 6.7 |
| now, 2: the run above | 600 | 381 | 41 | 7.4 | 78 | 5.7 | 5.0 |
| now, 3 | 30 | 363 | 45 | 8.7 | 45 | 5.8 | 6.0 |

The first second is the worst, with a p99 of 47 to 74 ms for lookups. In three earlier pairs of 45 s, the first whole version (commit
dfd8c22) had a p99 of 1,114 to 1,819 ms for freshness and 408 to 999 for lookups, where 0.1.0 had 352 to 395 and 10 to 12.

**With no replication,** one node and one service of 0.1.0 passed the same load for 25 s on 50 million edges, on 10.6 cores: 4.2 for the
node, where three took 5.5. The p99 was 317 ms for freshness, 49 for acknowledgements and 8.8 for pair lookups.
[The index alone](#meridians-index) has the figures for one thread with no runtime.

#### Other graphs

**New York and a graph with shuffled ids and two far-reaching hubs hold the main job's rate. A grid does not.** These are runs of
`scripts/main-job.sh --warm-up 0` on an otherwise idle 32-core AMD EPYC virtual machine, from the first second after a load.
They were taken in turn with 0.1.0, on the same fresh seeds (10941 to 10943) and with today's driver on both sides. Delays are p99 in
milliseconds, one figure for each run, and bold ones miss their limit. No request failed. All sampled answers were exact: 48 a run, and
300 for New York.

| Graph | Updates a second | Version | Freshness | Acknowledgement | Pair lookups | The service's cores | Its memory, GB |
|---|--:|---|---|---|---|---|---|
| New York | 40,000 | now | 163 | 24 | 9.0 | 4.7 | 2.3 |
| two hubs | 40,000 | now | 350, 255, 266 | 45, 36, 42 | 11, 7.7, 11 | 5.9, 5.3, 5.8 | 5.7 |
| | | 0.1.0 | 227, 356, 247 | 45, 57, 50 | 8.8, 13, 11 | 5.4, 5.8, 6.3 | 9.8 to 10 |
| grid | 2,500 | now | 672, 614 | **124, 112** | **24, 23** | 4.1, 4.0 | |
| | | 0.1.0 | 578 | **108** | **22** | 3.5 | |
| grid | 5,000 | now | 766, 717 | **123, 126** | **27, 23** | 7.8, 7.5 | 5.3 to 5.5 |
| | | 0.1.0 | **1,524** | **430** | **49** | 6.2 | 9.2 |

| Graph | Edges | Setting | Seconds |
|---|--:|---|---|
| New York | 730,000 | `GRAPH=USA-road-t.NY.gr.gz COORDS=USA-road-d.NY.co.gz` | 30 |
| two hubs | 10 million | `EDGES=10000000 GENERATE="--shuffle --far-hubs --hubs 2"` | 30 |
| grid | 4 million | `EDGES=4000000 GENERATE=--grid`, with `--rate 2500,5000` | 10 at each rate |

The first second alone had a p99 of 20 to 52 ms for lookups, so a much shorter run can miss that limit.

A grid has no small cuts. Its largest tasks take 35 to 70 ms, which writes wait for, and its longest lookups search
[open cells](../docs/internals/meridian-index.md#graphs-without-small-cuts). The highest rate at which it has passed is 1,000 updates a second, on 0.1.0.
[The journal](the-cost-of-a-lookup.md) has the profiles, and what a higher rate would need.

#### Disturbances

Three runs at 40,000 updates a second on 50 million edges (seeds 6101 to 6103), on an idle machine, at commit 7f28a98, with
`--storm-at 8 --burst-at 20 --kill-at 31 --mark-at 51`. The third added `--join-at 66`. No request failed, and all 72 sampled
answers were exact. **Freshness stayed under 1 s throughout.** Each row covers the next 10 s, in milliseconds.

| Disturbance | Worst freshness | Lookups p99 | p99.9 |
|---|---|---|---|
| five seconds of updates at the hub | 375, 356, 426 | 7.8, 7.6, 8.0 | 12, 13, 14 |
| one second at five times the updates | 885, 729, 795 | 11, 8.8, 10 | 25, 16, 21 |
| a node killed | 397, 393, 426 | 8.6, 7.6, 8.8 | 15, 12, 15 |
| that node started again, 20 s later | 586, 635, 938 | 15, **24**, **51** | 26, 47, 73 |
| a fourth node joins | 447 | 7.9 | 12 |

A restarted node serves after 4 s. For up to 5 s more it replays at full speed on the machine that the service shares, and
lookups are slower. The join took 26 s, with all four nodes on one disk; in its worst second the p99 of freshness was 540 ms.

The job needs its cores. A fourth run, at 104f1d7, had 16 cores that it shared with other work, and the servers got 7.6. Freshness
reached 2.4 s and took 7 to 34 s to recover, and 19% of lookups got no reply. Its 48 sampled answers were exact.

#### Failover

Three nodes on 16 cores of a shared machine. The first two rows are `FAULTS=pause,kill SECONDS_OF_FAULTS=120
scripts/main-job-chaos.sh --timeline`: 1 million edges, 5,000 updates a second at the hub, and 6,250 lookups. The third has
`FAULTS=crash`. The last two are `chaos --workload flood --every 8 --seconds 150` with that one fault. Delays are milliseconds.

| Fault | Times | Slowest write | Worst freshness | Slowest lookup |
|---|--:|--:|--:|--:|
| `SIGKILL` of one node | 6 | 89 (p99 of the worst second) | 226 (likewise) | under 14 |
| `SIGSTOP` of one node | 6 | 1,597 | 1,622 | under 14 |
| every node killed, and started 1 to 5 s later | 6 | 5,800 | 5,997 | 132 |
| `SIGSTOP`, under relay | 20 | 1,282 | | |
| a cut, one way or both, under relay | 20 | 1,234 | | |

No request failed in the first three. After one node's fault, freshness was under 1 s again in the next second.

#### Delay against load

![Delays from 10,000 to 100,000 updates a second](../docs/images/load.svg)

**The limit is near 80,000 updates with 100,000 lookups a second.** That rate passed once for 15 s, and missed once for 30 s.
These runs followed "now, 1" and "now, 3" on their clusters, as in `--rate 40000,80000,100000 --seconds 30`.
`scripts/plot-load.py` draws the plot.

| Updates a second | Cores | The driver's cores | Freshness p99 | Acknowledgement p99 | Pair lookups p99 |
|--:|--:|--:|--:|--:|--:|
| 10,000 | 4.9 | 0.5 | 177 | 27 | 5.1 |
| 40,000 | 12.8 | 2.2 | 490 | 56 | 12 |
| 80,000 | 18.6 | 3.9 | 578 | 79 | **31** |
| 80,000, for 15 s at commit 7f28a98; not plotted | 17.5 | 3.9 | 494 | 69 | 17 |
| 100,000 | 20.9 | 4.6 | 741 | **126** | **213** |

Lookups set the limit. Each costs the service about 100 µs, and its threads share the cores with the driver and with the
nodes. [The journal](main-job-bottlenecks.md) has the profiles.

Past its capacity a service refuses. With four threads on a busy machine, 400 connections of `wrk` got 19,000 cross-country
routes a second and no refusal. With 10,000 connections half the requests got 429, and the p99 was 0.75 s.

### Tiny tasks

`scripts/tiny-tasks.sh` runs three nodes and the driver on the same 12 virtual cores, with real fsync on one disk, and
checks every counter and account. In *relay*, tokens hop among 100,000 counters with a Zipf skew, and each hop is a task.
In *hot*, one counter gets 54% of the hops. These are three runs on an otherwise idle AMD EPYC virtual machine, in turn with
release 0.1.0. Each peer ran just before, on the same cores. One program's figures vary by about a fifth on such a machine.

| Workload | Runs 1, 2, 3 | 0.1.0 | Best durable peer, same runs | Ratio | Goal |
|---|---|---|---|--:|---|
| relay, 2 million tokens of 10 hops, tasks a second | 10.1M, 9.5M, 7.6M | 7.0M, 5.9M, 9.2M | Kafka Streams: 871k, 927k, 711k | 10.2 to 11.6 | 10 times: met |
| hot, 1 million tokens of 10 hops | 3.9M, 4.1M, 4.0M | 4.1M, 3.5M, 3.4M | Kafka Streams: 609k, 620k, 565k | 6.4 to 7.1 | 10 times: **missed** |
| relay, 1,000 tokens | 602k, 616k, 556k | 511k, 484k, 555k | PostgreSQL: 8.2k, 7.8k, 8.4k | 66 to 79 | 500,000: met |
| a lone token's hop, ms | 0.50, 0.47, 0.54 | 0.69, 0.71, 0.65 | PostgreSQL: 1.13, 1.19, 1.22 | 0.40 to 0.44 | a half: met |

Kafka Streams ran exactly-once with fsync on three brokers. PostgreSQL committed each task on a primary and one of two
standbys. In earlier runs on such a machine, one plain Java thread with no durability or replication did 68 to 73 million
relay tasks a second and 98 to 115 million of hot.

Relay is limited by processor time. Hot is limited by the one thread that owns the hot key, which runs 58% of the tasks. A third of
its time is cache misses in the rule's own table of keys, and the rest is spread thinly;
[the journal](cost-of-a-tiny-task.md) has the profile, and what the goal would need. A lone hop is mostly one sync.
While it runs, each node [polls](a-lone-hop.md) on up to one core.

Bank has a million accounts, and 32 clients that each send 1,000 transfers at a time. The same three runs:

| Transfers | A second | Goal | p99, ms | Oldest waiting task, ms |
|---|---|--:|---|---|
| between accounts on different partitions | 222k, 263k, 242k | 200,000 | 916, 790, 767 | 1,206, 1,021, 932 |
| all into or out of one account | 100k, 137k, 122k | 50,000 | 526, 321, 355 | 591, 321, 363 |

### Meridian's index

`Survey` on one thread of a busy machine, one run a row.

For each update of the main job's traffic, in runs of 10,000:

| Graph | Levels | Stored, MB | Tasks | Task time, µs | Bytes changed | Longest task, ms |
|---|--:|--:|--:|--:|--:|--:|
| 1 million edges | 5 | 55 | 0.13 | 5.5 | 191 | 1.3 |
| 10 million | 6 | 552 | 0.28 | 20 | 412 | 6.7 |
| 50 million | 7 | 2,666 | 0.36 | 33 | 513 | 22 |
| 200 million | 8 | 10,502 | 0.43 | 53 | 820 | 21 |
| New York, 730,000 | 5 | 39 | 0.10 | 4.0 | 116 | 0.6 |
| 10 million, shuffled ids | 6 | 552 | 0.28 | 19 | 430 | 5.2 |
| 10 million, two hubs that serve the whole map | 6 | 562 | 0.28 | 21 | 399 | 6.3 |
| 10 million, no coordinates | 6 | 522 | 0.27 | 19 | 430 | 5.7 |
| a grid of 4 million | 5 | 523 | 0.20 | 104 | 4,109 | 60 |

Shorter runs share fewer tasks: in runs of 1,500, an update of the grid takes 300 µs.
At 50 million edges, one thread with no replication takes about 30,000 updates a second, or 25,000 lookups.

An update that has a run to itself shares no task. It takes at most one for each level, or two if it adds an edge.
Milliseconds of task time, as mean / p99 / worst:

| Graph | Main job's, 1,000 | At the hub, 1,000 | Closing or reopening the busiest roads, 500 | A new edge across the map, 50 |
|---|---|---|---|---|
| 1 million edges | 0.2 / 1.2 / 1.3 | 0.03 / 0.3 / 0.7 | 1.0 / 1.5 / 6.2 | 3.8 / 7.7 / 7.7 |
| 10 million | 0.8 / 7.5 / 10 | 0.04 / 0.6 / 2.4 | 3.4 / 10 / 11 | 13 / 19 / 19 |
| 50 million | 1.1 / 11 / 18 | 0.08 / 0.6 / 9.9 | 9.0 / 20 / 23 | 32 / 51 / 51 |
| 200 million | 2.1 / 18 / 19 | 0.05 / 0.5 / 8.1 | 10 / 28 / 29 | 64 / 104 / 104 |

A task loads its whole cell. Vertices in the cells that such an update touches, as mean / p99 / worst:

| Graph | Main job's | At the hub | The busiest roads | A new edge |
|---|---|---|---|---|
| 1 million edges | 440 / 893 / 942 | 226 / 775 / 920 | 686 / 946 / 946 | 1,208 / 1,748 / 1,748 |
| 10 million | 521 / 1,589 / 1,691 | 209 / 588 / 1,308 | 1,188 / 1,593 / 1,593 | 2,137 / 2,703 / 2,703 |
| 50 million | 543 / 2,119 / 2,231 | 217 / 665 / 2,177 | 1,844 / 2,063 / 2,147 | 3,137 / 4,051 / 4,051 |
| 200 million | 994 / 3,459 / 3,521 | 223 / 758 / 2,153 | 2,146 / 3,181 / 3,463 | 5,500 / 7,035 / 7,035 |

The busiest roads are the 250 edges that most cross-country routes use. Their cost follows the size of the top cuts.

Mean microseconds for a lookup, without and with its path:

| Graph | Limited origin | In a town | In a region | Across the country |
|---|--:|--:|--:|--:|
| New York | 9 / 13 | 12 / 68 | 15 / 128 | 17 / 245 |
| 50 million edges | 22 / 34 | 35 / 123 | 86 / 361 | 147 / 484 |
| 200 million, with 2 open cells | 23 / 32 | 35 / 105 | 113 / 316 | 2,700 / 2,900 |
| a grid of 4 million, with 7 open cells | 220 / 240 | 420 / 580 | 2,800 / 3,100 | 9,000 / 8,800 |
| 10 million, after 1,000 new edges across the map | 65 / 98 | 100 / 200 | 520 / 990 | 650 |
| the same after 10,000 | 110 / 160 | 340 / 350 | 2,200 / 2,800 | 3,000 |

The last two rows come from only 1,000 lookups each, and no cross-country one of those wanted its path.

### Verbs

Median milliseconds of one call at a time, from `./blackboard bench verbs --tuples N`: a table and a
bag of N tuples each, on 12 partitions of three local nodes with 4 GB each. All of it ran on 16 cores of a
32-core AMD EPYC machine whose other cores had other work. The larger size ran second, on warmer JVMs.

| Verb | Java, 1,000 | 10 million | HTTP, 1,000 | 10 million | Command, 1,000 | 10 million |
|---|--:|--:|--:|--:|--:|--:|
| write one | 0.8 | 0.7 | 1.5 | 1.1 | 330 | 360 |
| write 1,000 | 1.6 | 1.3 | 3.6 | 2.2 | 370 | 380 |
| read a table's key | 0.5 | 0.3 | 1.1 | 0.7 | 330 | 380 |
| read a bag's key¹ | 0.4 | 0.3 | 4.0 | 3.3 | 370 | 370 |
| read at an empty key¹ | 4.1 | 3.5 | 4.3 | 3.2 | 360 | 360 |
| take at a key | 0.7 | 0.7 | 1.4 | 1.0 | 320 | 310 |
| take at an empty key¹ | 3.9 | 4.0 | 4.6 | 4.3 | 310 | 320 |
| lease and complete | 1.6 | 1.7 | 2.5 | 2.3 | 570 | 600 |
| count all | 2.7 | 3.0 | 3.0 | 3.5 | 280 | 330 |
| first 1,000 | 3.1 | 4.1 | 4.4 | 5.0 | 370 | 380 |
| explain at a key | 0.3 | 0.2 | 0.5 | 0.4 | 280 | 300 |
| await | 2.2 | 2.3 | 2.2 | 2.4 | 280 | 290 |
| write a trigger and await | 3.2 | 3.9 | 3.6 | 3.9 | 620 | 650 |
| read by another field | 3.2 | 51 | 3.5 | 65 | 360 | 400 |
| count by another field | 2.9 | 53 | 3.5 | 52 | 310 | 360 |
| take by a field that nothing matches | 3.7 | 120 | 4.0 | 110 | 320 | 470 |
| scan all | 3.9 | 1,500 | 4.7 | 3,200 | 390 | 2,700 |
| take any | 0.8 | 0.7 | 1.2 | 0.8 | 330 | 310 |

¹ Proving that a bag has no match, or no other match, takes a snapshot, and so a commit at every partition. A `GET`
or a `read` command returns every match, so it needs one even where it finds a tuple.

A verb at a key costs the same at both sizes. A command's time is the JVM's start; the two rows with two verbs
run two commands. There is no index on other fields, so those rows look at every tuple. While one client took
by such a field without pause, another's writes had a median of 0.7 to 0.8 ms, a p99 of 4 to 10 ms (0.9 alone), and a worst
case of 10 and 96 ms in two runs. On a partition that is busy with tasks, searches get a quarter of its time.
In a space with runs, on one node and one partition of 4 million rows, a write and its run took a median of 6 ms
(worst 21) beside such takes, and 9 to 10 ms (worst 29) beside `explain`.
A take or read that waits on such a field searches again every five seconds.

**Waiting triggers** cost only memory. With `--tuples 1000 --waiting 1000000`, writing a trigger and awaiting its task
took 2.8 ms in Java, and a take at a key 0.7 ms. Three idle nodes used 0.05 cores in all, with or without a million
waiting triggers, and waking one of them took 19 ms the first time.

With that machine overloaded (load 190 to 780), under `wrk` with 64 connections, one node served 79,000 keyed reads or
37,000 single writes a second over HTTP. A backup of 250 MB took 3.1 s and its restore 5.0 s; while
1,000 other nodes were starting there, they took 73 s and 13 s.

### Changing size

On 0.2.0, three nodes grew to twelve and shrank to four, under Meridian on 10 million edges at 10,000 updates and 12,500 lookups a second.
In each step two nodes were killed, and started again 3 s later. The figures are the median and the worst of each second's p99, in milliseconds.

| Nodes | | At rest, before | Growing | Shrinking |
|---|---|--:|--:|--:|
| One on each machine of 8 cores | Lookups | 3.2, 4.1 | 3.3, 3.9 | 2.9, 3.1 |
| | Freshness | 143, 186 | 215, 684 | 244, 680 |
| `scripts/resize.sh C 12 4`, on 10 cores of a busy machine | Lookups | 3.3, 108 | 3.1, 5.0 | 3.7, 24 |
| | Freshness | 70, 112 | 345, **1,114** | 264, 963 |

No request failed, and the 204 answers checked in each run were exact. In two [other runs](a-node-that-joins.md#a-node-that-returns) a returning node held updates up for 2 to 3 s.

| Also on real processes | Result |
|---|---|
| Nodes of 1, 1 and 4 cores under `bench uniform`, with 12 partitions | Their leaders went from 4, 4 and 4 to 3, 2 and 7 within 40 s. |
| A node of 140 MB beside three of 1,000 MB, and 160 MB of tuples (`FullHeapTest`) | It gave away all its replicas but one. Writes were refused for 19 s, and then all fitted. |

### Many nodes

The separate machines were AMD EPYC virtual machines with 4 GB a core, 2 ms apart, with TLS. Their traffic went through
tunnels that used their own cores, and their speed varied by up to a factor of two between runs.

#### From 4 to 64 machines

The goal is three times the throughput from four times the machines. **Relay with uniform keys meets it, and Meridian misses it:
it gains about 2 times a step in throughput, and nothing at a freshness of 1 s.** Each machine had 2 cores and one node, and each space
had the default four partitions a node. There were two clusters of 4. In one cluster, the slowest machine can take three times as long as the median.

Relay ran as `bench uniform --tokens T --hops H`, with 250,000 tokens a machine, and every counter was exact. The clock includes writing
the tokens from one client. The last two rows are of release 0.1.0, on other such machines.

| Millions of tasks a second | 4 machines | 16 machines | 64 machines | Gain of the medians |
|---|--:|--:|--:|---|
| uniform keys, 50 hops, three runs in order | 2.5, 2.4, 3.0 and 1.9, 2.3, 2.5 | 11.1, 11.7, 11.5 | 29.6, 36.6, 41.5 | 4.7, then 3.2; the first runs **2.7** |
| uniform keys, 200 hops | 3.1 and 2.8 | 10.1 | not run | 3.4 |
| skewed keys (`bench relay`), 50 hops | 3.1 and 2.1 | 5.3 | not run | **2.0** |
| 0.1.0: uniform keys, 200 hops, two runs | 2.2, 2.5 | 13.2, 11.6 | 44.1, 49.6 | 5.2, then 3.8 |
| 0.1.0: skewed keys, 50 hops | 1.5 | 7.4 | 14.5 | 4.9, then **2.0** |

Uniform relay is limited by processor time. The first gain can pass four because partitions with more channels
[run longer batches](../docs/internals/architecture.md#channels). Skewed relay is limited by the one thread that owns the busiest key, with 7.8% of the tasks.

Meridian had 0.8 million edges a machine and 1,000 lookups a second in all. Services had 6 cores each and drivers 8, on machines of their own.
Freshness counts until *every* service shows an update.

```sh
./meridian bench graph.gr --coords graph.co --url U1,U2 --lookups 1000 --seconds 20 --checks 12 --rate 100000,200000,400000
./meridian bench graph.gr --coords graph.co --url U1,U2 --lookups 250 --seconds 40 --checks 0 --rate R --start-at T   # on each driver
```

| Updates a second | 4 machines, 3.2 million edges | 16 machines, 12.6 million | 64 machines, 50 million | Gain |
|---|--:|--:|--:|---|
| Services, drivers | 2, 1 | 6, 2 | 16, 4 | |
| Saved under overload, for 40 s | 770,000 and 790,000 | 1,510,000, 1,490,000 | 3,020,000 | **1.9, 2.0** |
| The same with `serve --max-lag 10`, for 40 to 60 s | 860,000 and 960,000 | 1,840,000, 2,060,000 | 4,700,000, 5,200,000 | **2.1, 2.5** |
| Highest checked rate with no request refused | 500,000 and 300,000 | 500,000 | 400,000 | **none** |
| Highest checked rate with freshness p99 under 1 s | 50,000 and 100,000 | 50,000 | under 100,000, the least tried | **none** |
| Freshness p99 at 200,000, ms | 1,196 to 1,876 | 1,942 | 1,270, 2,408 | |
| Nodes' cores in use at the second row's rates | 4.4 of 8 | 14 of 32 | 51 of 128 | |

Under overload a service refuses with 429, which bounds the backlog: saved updates showed within 5.5 s at the p99, or 13 s with `--max-lag 10`.
Only at 9.6 million offered did some requests get no reply. Those runs check nothing themselves. The checked runs came before and after
them, with 11 or 12 answers each, and all were exact. The first run after a load had up to 2.6 times the usual p99.

| What limits Meridian | 4 machines | 64 machines |
|---|--:|--:|
| A request of 200 rows is one write at each partition that it touches | 14 writes | 28 writes |
| A run's first stage waits for the slowest partition: its time over the mean, under overload | 1.2 to 1.9 | 2 to 3 |
| The later stages use few cores, at 200,000 a second | 160 ms | 290 ms |
| A service's step to the next run, at that rate | 80 ms | 110 ms |

At 4 million a second on 64 machines, a sampled node spent 8% of its time on tasks and 30% on sockets, and its kernel took 45% of the machine.
At such rates a service dropped changing cells from its cache, and lookups' p99 was 0.1 to 0.7 s; more under overload on 64 machines.
[The journal](meridian-on-many-machines.md) has what was tried, and what the goal would need.

## The main job, as the manual of 0.4.0 gave it

**40,000 updates and 50,000 lookups a second pass on 50 million edges. No higher rate passed in these runs, so the goal of 130,000 is missed.**
[main-job.md](../docs/internals/main-job.md) defines the job. Three nodes, one service and the driver shared the large machine, whose host took
up to two cores on average, in bursts. 0.4.0 ran three times on one graph, and was [slower than 0.3.0 beside it](the-cost-of-correctness.md#the-release). Each of 0.3.0's runs had a new graph.

```sh
SEED=7 scripts/main-job.sh --rate 40000 --seconds 180 --warm-up 15 --checks 6 --untouched   # 0.4.0
scripts/main-job.sh --rate 40000,40000,80000,100000,130000 --seconds 20 --warm-up 4 --checks 4 --untouched
scripts/main-job.sh --rate 60000 --warm-up 20 --checks 24 --untouched
```

Delays are milliseconds, and bold ones miss their limit. Lookups are those between pairs; those from origins took the same.

| Updates a second | Freshness p99 (1,000) | Acknowledgement p99 (100) | Lookup p99 (20) | p99.9 | Nodes' cores | Service's |
|---|---|---|---|---|---|---|
| 40,000, new service | 236, 860, 299 | 51, **309**, 52 | 11, **257**, 6.5 | 70, 324, 9.4 | 5.1 to 6.6 | 4.9 to 6.1 |
| 40,000 for 3 minutes, 0.4.0 | 155, 191, 242 | 38, 46, 56 | 5.8, 6.7, 7.8 | | 5.9 to 6.6 | 4.6 to 6.0 |
| 80,000 | 524, 340, **1,466** | **151**, 73, **326** | **88, 28, 2,376** | 133, 49, 2,490 | 5.3 to 7.4 | 8.8 to 10.6 |
| 100,000 | 967, 342, **1,155** | **234**, 81, **272** | **979, 34, 1,540** | 1,073, 59, 1,597 | 6.3 to 8.2 | 9.7 to 13.2 |
| 130,000 | **1,262**, 494, **1,049** | **268, 132, 232** | **1,827, 69, 1,483** | 2,007, 107, 1,597 | 7.2 to 8.1 | 11.9 to 13.0 |
| 60,000 for 10 minutes | 483 | 77 | **30** | 90 | 6.6 | 6.4 |

No request failed, and all 240 sampled answers equalled Dijkstra's at their runs.
On a quiet host, 80,000 passed for 25 s earlier in 0.3.0's development. Only 0.2.0 has passed the full 10 minutes on this machine, at 40,000.

| At 40,000 | Three runs |
|---|---|
| The largest node's memory, GB | 3.7, 3.6, 4.5 |
| The service's memory, GB | 6.0, 6.2, 5.9 |
| The three data folders, GB | 7.3 to 7.7 |
| Loading, s | 74, 90, 73 |
| Until the service is warm, s | 8, 13, 7 |
