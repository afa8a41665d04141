# The main job at 0.7

4c10362a (0.6.0) and 5065b32e ran in turn on 32 virtual EPYC cores, with 50 million edges. **The targets of 240,000 updates a second, and of 500,000 with few lookups, are both missed.**

```sh
NODES_NICE=10 tools/compare-main-job.sh run --rate 180000 --lookups 225000 --warm-up 40 --seconds 60 --checks 24
```

The niceness is not the default of 5. It was chosen beforehand for both builds, to spare the lookups from the 22 threads that now repair leaves at once. No run separates its effect. Delays are in ms, and all 144 checked answers were exact.

| Build | Wait for the host, s | Freshness p50, p99 | Acknowledgement p99 | Lookup p99 | Cores: nodes, service | Verdict |
|---|--:|---|--:|--:|---|---|
| 0.6.0 | 1,426 | half failed | 55% failed | 14% failed | 3.6, 14.5 | failed |
| 5065b32e | 391 | 3,146, 10,289 | 6% failed | 471 | 5.0, 16.1 | failed |
| 0.6.0 | 3 | 1,565, 3,310 | 2% failed | 39 | 5.5, 15.3 | failed |
| 5065b32e | 2 | 565, 954 | 98 | 12.5 | 5.4, 13.9 | **passed** |
| 0.6.0 | 7 | 979, 1,491 | 129 | 8.8 | 5.9, 14.3 | failed |
| 5065b32e | 8 | 627, 1,344 | 154 | 13.2 | 5.5, 14.2 | failed |

The last run had two spells of about five seconds, which were not traced. The nodes' folders took 12.4 GB, against 8.5. The nodes spend 30 µs on an update here, against 31 and 33.

**500,000 with 2,000 lookups ran once, and failed:** 61% of the updates were not acknowledged in time. The host took 1,598 s from that run, or seven cores on average, so it says nothing of [the checkpoints](checkpoints-in-step.md).
Before that change, the seconds without a burst of checkpoints kept every limit at that rate. So the change is shown only by its test. The cores at 40,000 were not measured again.

## Small tasks and single calls

These ran in turn on 12 Xeon cores of a busy machine, before [a jam's echoes were mended](admission-by-delay.md). Figures are thousands a second.

| | 0.6.0 | 22b3b1dd |
|---|---|---|
| `few` | 508, 372, 461 | 435, 341 |
| `lone` | 2.9, 1.9, 2.4 | 1.8, 2.2 |
| `short-relay` | 9,237, 6,694, 8,089 | 4,533, 3,777 |
| `short-hot` | 3,180, 2,277, 3,307 | 1,801, 2,535 |
| `bank` | 360, 329, 313 | 397, 311 |

After it, one run on the quiet EPYC gave 4,627 for `short-relay` and 2,025 for `short-hot`. 0.6.0 gave 2,814 and 2,218 there while the host took over a core, so **the mend is not shown on a quiet machine.**
Two runs each of `bench verbs` on six busy cores differed as much within a build as between them: one write from Java took 5.0 and 3.2 ms on 0.6.0, and 3.6 and 3.2 after.

## Three suspected regressions

These runs had 32 EPYC cores and 50 million edges. Each is one run of 30 to 40 s, and the table's first two rows were on different hosts from the rest and from each other. Delays are p99 in ms.

**The cores at 40,000 had not risen.** The 7.1 came from one run through a kill. A profile showed 1.2% of the nodes' time in `Practice`, and the job's lookups are `stale=ok`, so neither suspect was guilty.
**`short-relay`** lost its time in [one stall of two seconds](admission-by-delay.md#the-first-burst-after-a-quiet-spell), which is mended.

**The lookups' tail is the nodes' bursts.** At 40,000 the workers use 1.6 cores and wait for 0.9 more, on a machine that is three quarters idle; 0.6.0's use 1.9 and wait for 0.4. Three nodes have 33 workers, and a run starts most of them at once.

| Build | A node's cores, niceness | At 40,000: freshness, lookups, servers' cores | Updates a second | Freshness | Acknowledgements | Lookups | Cores stolen |
|---|---|---|--:|--:|--:|--:|--:|
| 0.6.0 | 11, 5 | 430, 3.9, 6.8 | 160,000 | 1,008 | 90 | 12.0 | 0.03 |
| 8b5f5060 | 11, 5 | 481, 6.0, 5.8 | 160,000 | 705 | 77 | 13.8 | 0.06 |
| dca10405 | 11, 5 | 522, 6.1, 6.4 | 180,000 | 881 | 89 | 29.1 | 0.75 |
| | **6, 5** | 512, 4.9, 6.2 | 180,000 | 717 | 67 | 18.3 | 0.08 |
| | 11, 10 | 504, 4.7, 6.1 | 180,000 | 983 | 102 | 11.5 | 0.15 |
| | 6, 5 | | 200,000 | 1,925 | 385 | 1,737 | 0.25 |
| | 11, 5 | | 500,000, with 2,000 lookups | 5,112 | 5% refused | 8.9 | 0.01 |

Fewer workers seemed to cost nothing, and niceness trades freshness for lookups. So the script now gives six cores and a niceness of 7, which was a guess between the rows. It loads with all cores first, since the partitions follow them.
That is a change of the deployment, and not of the product. A trial of runs eight lengths apart lost five cores to the host, failed 7% of its lookups, and shows nothing.
At 500,000 the machine was over half idle and its host quiet, so that limit is ours. It was not traced.

## The release candidate

4c10362a and 0e158ee9 ran in turn under one script and driver. The hosts took 2 to 17 s from each run.

```sh
tools/compare-main-job.sh run --rate 40000,180000 --warm-up 25 --seconds 40 --checks 48
scripts/tiny-tasks.sh short-relay short-hot few lone bank
```

| | 0.6.0 | 0e158ee9 |
|---|---|---|
| **40,000:** freshness p50 | 291, 287, 289 | 291, 272, 258 |
| Freshness p99 | 424, 422, 422 | **506, 506, 479** |
| Acknowledgement p50 | 12.2, 12.2, 12.0 | **13.6, 13.2, 13.1** |
| Acknowledgement p99 | 32, 33, 31 | 33, 30, 32 |
| Lookup p99 | 3.4, 3.4, 3.1 | **4.4, 5.0, 5.3** |
| Servers' cores | 6.7, 6.6, 6.6 | 6.2, 6.2, 5.8 |
| **180,000:** freshness p50 | 737, 975, 737 | 533, 514, 485 |
| Freshness p99 | 1,196, 1,671, 1,081 | 1,557, 754, 729 |
| Acknowledgement p99 | 113, 135, 98 | 305, 81, 65 |
| Lookup p99 | 14.8, 101, 14.8 | 21.6, 21.5, 13.2 |
| Servers' cores | 20.2, 20.6, 20.4 | 19.0, 19.1, 18.4 |
| `short-relay`, thousands a second | 6,264, 5,226, 7,404 | 5,334, 6,575, 6,328 |
| `short-hot` | 3,154, 3,821, 3,838 | **3,402, 3,376, 2,844** |
| `short-hot` on a new cluster, later, with 28ded694 | 3,184, 2,816, 3,167 | **2,747, 2,425** |
| `few` | 546, 519, 514 | 541, 501, 522 |
| `lone` | 1.39, 1.22, 1.28 | 1.31, 1.29, 1.25 |
| `bank` | 499, 460, 460 | **413, 454, 439** |
| `bench lease`, on 32 cores | 650, 602, 618 | **564, 591, 597** |

The bold figures are slower than 0.6.0's. The freshness at 40,000 probably comes from the pace of 400 ms, which saves cores, and the lookups from the bursts. The others were not traced.
In the ten minutes at 160,000, [which narrowly failed](last-check-of-0.7.md#5-the-main-job), 73 seconds passed some limit, the first eight among them. The medians were 475, 17 and 0.9 ms.

### The distance that is left

These are the threads' cores in the ten minutes, divided by the rate. The floors are the estimates for [an update](what-an-update-still-costs.md) and [a lookup](what-a-lookup-still-costs.md), which say what stands in each part's way.

| Part | Cores | µs each | Aim | Floor |
|---|--:|--:|--:|--:|
| An update: the nodes' workers | 3.25 | 20.3 | | |
| Their network, log, collector and the rest | 1.35 | 8.4 | | |
| The service's mirror and collectors | 0.86 | 5.4 | | |
| **An update** | 5.5 | **34** | 22 | 10.4 |
| **A lookup:** the HTTP threads, which also take the updates in | 11.6 | **58** | 35 | 21 |
| The driver, for each lookup | 4.9 | 25 | | |

So both are about three times their floors. At these costs 240,000 a second would take 33 cores, and the limits have held only up to about 24.
