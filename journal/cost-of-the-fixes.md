# What the fixes after 0.5.0 cost the main job

Several fixes are on the main job's path: [two syncs for each commit](a-verdict-that-lasts.md), [watching for callers that have left](callers-that-have-left.md), and [Meridian's new rules](a-release-carries-what-was-said.md).
They were measured together, not one by one.

0.5.0 (5fdb6f22) and f3eb8784 ran in turn on 32 otherwise idle cores: 50 million edges, three nodes, one service, and one node killed after 30 s.

```sh
EDGES=50000000 tools/compare-main-job.sh prepare
EDGES=50000000 tools/compare-main-job.sh run --rate 40000 --lookups 50000 --warm-up 30 --seconds 90 --kill-at 30 --checks 24
```

| Run | Verdict | Acknowledgement, median and 99%, ms | Freshness, 99%, ms | Pair lookup, 99%, ms | Tasks for each update | Server cores |
|---|---|---|--:|--:|--:|--:|
| 0.5.0, 1 | passed | 11.6, 33.5 | 459 | 3.7 | 0.77 | 6.9 |
| Fixed, 1 | passed | 12.5, 38.4 | 469 | 3.8 | 0.87 | 7.5 |
| 0.5.0, 2 | failed | 12.0, 169.0 | 606 | 4.0 | 0.77 | 7.2 |
| Fixed, 2 | passed | 12.5, 38.1 | 485 | 3.8 | 0.87 | 7.4 |
| 0.5.0, 3 | passed | 11.8, 35.1 | 461 | 3.8 | 0.78 | 7.3 |
| Fixed, 3 | passed | 12.6, 43.8 | 483 | 3.8 | 0.87 | 7.4 |

No request failed, and all 24 checked answers of each run were exact. The median acknowledgement takes 0.7 ms longer. The failed run had the most waiting for the host's processors; its cause was not established.

Not known: which change adds 13% more tasks, and what the fixes cost under a `write` token or for the Kafka connectors.

## After the fixes to order, memory and quotas

The same commands, for 06663263:

| Run | Verdict | Acknowledgement, median and 99%, ms | Freshness, 99%, ms | Pair lookup, 99%, ms | Tasks for each update | Server cores |
|---|---|---|--:|--:|--:|--:|
| 0.5.0, 1 | passed | 11.7, 34.6 | 459 | 3.9 | 0.77 | 7.1 |
| Fixed, 1 | passed | 12.3, 34.3 | 447 | 3.8 | 0.73 | 7.3 |
| 0.5.0, 2 | passed | 11.6, 33.8 | 449 | 3.8 | 0.77 | 7.0 |
| Fixed, 2 | passed | 12.0, 35.1 | 451 | 3.6 | 0.73 | 7.0 |
| 0.5.0, 3 | passed | 11.8, 47.4 | 504 | 3.7 | 0.77 | 7.2 |
| Fixed, 3 | passed | 13.6, 48.9 | 573 | 7.5 | 0.73 | 8.4 |

No request failed, and all checked answers were exact. The last run waited 44 s for the host's processors, and the others under 4 s. The extra tasks have gone; which change did that is not known.

04dd5f1b also bounds borrowed rows. In three runs each of 60 s, all passed and were exact, and every run of it was slower than every run of 0.5.0:

| | Acknowledgement, median, ms | Acknowledgement, 99%, ms | Freshness, 99%, ms | Server cores |
|---|---|---|---|---|
| 0.5.0 | 11.9, 11.9, 12.0 | 39.7, 38.7, 39.2 | 467, 477, 490 | 7.5, 7.2, 7.5 |
| Fixed | 12.9, 12.7, 12.9 | 44.3, 39.9, 46.3 | 524, 502, 502 | 7.7, 7.7, 7.7 |

## On a starved host

b2aff73e adds a check of room for closures, turns at closures, and other look-ups of channels. It was timed with the same commands, for 90 s. **All six runs missed the limits, those of 0.5.0 too.**
Each waited longer for the host's processors than it ran, and the driver itself was 7 to 16 s late.

| Run | Waited for processors, s | Acknowledgement, median, ms | Failed updates, of 3.6 million | Worst freshness, s | Server cores |
|---|--:|--:|--:|--:|--:|
| 0.5.0, 1 | 1,700 | 27 | 0 | 1.5 | 9.0 |
| Fixed, 1 | 2,305 | 152 | 245,600 | 6.3 | 6.5 |
| 0.5.0, 2 | 2,104 | 90 | 87,400 | 7.0 | 7.5 |
| Fixed, 2 | 2,296 | 109 | 28,000 | 3.7 | 7.1 |
| 0.5.0, 3 | 2,078 | 77 | 0 | 2.8 | 7.2 |
| Fixed, 3 | 2,037 | 96 | 60,000 | 4.5 | 7.8 |

Over half of the lookups failed in every run but the first. All checked answers were exact. The fixed code had the worse median in each pair, but the host hides what it costs, so this must be measured again.

## At 160,000 updates a second

0.5.0 and 2981cace ran in turn at 160,000 updates and 200,000 lookups a second, for 45 s after a warm-up of 40 s. No request failed, and all checked answers were exact.

| Run | Verdict | Acknowledgement, median and 99%, ms | Freshness, 99%, ms | Waited for processors, s |
|---|---|---|--:|--:|
| 0.5.0, 1 | passed | 15.8, 69 | 885 | 12 |
| Fixed, 1 | failed | 23.3, 295 | 1,688 | 18 |
| 0.5.0, 2 | failed | 18.7, 98 | 1,040 | 32 |
| Fixed, 2 | passed | 21.5, 77 | 909 | 26 |
| 0.5.0, 3 | failed | 21.0, 113 | 1,376 | 11 |
| Fixed, 3 | passed | 21.5, 91 | 930 | 14 |

Both are close to the limits at this rate. The fixed code had the worse median in each pair, by 7.5, 2.8 and 0.5 ms.

## 0.6.0

0.5.0 (5fdb6f22) and 0.6.0 (38482978) ran in turn on 32 cores. Each comparison was made once, and all its runs are here. The waits for processors are summed over the cores and over the whole command.

With the first section's commands, at 40,000 updates a second with a node killed:

| Run | Verdict | Failed requests | Exact answers | Acknowledgement, median and 99%, ms | Freshness, 99%, ms | Origin and pair lookup, 99%, ms | Server cores | Waited for processors, s |
|---|---|---|---|---|--:|---|--:|--:|
| 0.5.0, 1 | passed | 0 | 24 of 24 | 11.7, 35.6 | 481 | 3.8, 3.9 | 7.4 | 27 |
| 0.6.0, 1 | passed | 0 | 24 of 24 | 12.4, 41.7 | 467 | 3.9, 3.9 | 7.6 | 2.9 |
| 0.5.0, 2 | passed | 0 | 24 of 24 | 11.8, 36.1 | 453 | 4.0, 4.0 | 7.4 | 3.0 |
| 0.6.0, 2 | passed | 0 | 24 of 24 | 12.2, 39.7 | 473 | 3.9, 3.9 | 7.5 | 2.8 |
| 0.5.0, 3 | passed | 0 | 24 of 24 | 12.3, 40.2 | 512 | 4.3, 4.4 | 7.7 | 19 |
| 0.6.0, 3 | passed | 0 | 24 of 24 | 12.2, 38.1 | 449 | 3.7, 3.8 | 7.1 | 3.6 |

The middle run's median acknowledgement is 12.2 ms against 11.8. The ranges overlap, but two runs of 0.5.0 had a busier host, which may hide some of the cost.

At 160,000 updates a second, with no fault:

```sh
EDGES=50000000 tools/compare-main-job.sh run --rate 160000 --lookups 200000 --warm-up 40 --seconds 90 --checks 24
```

| Run | Verdict | Failed requests | Exact answers | Acknowledgement, median and 99%, ms | Freshness, 99%, ms | Origin and pair lookup, 99%, ms | Server cores | Waited for processors, s |
|---|---|---|---|---|--:|---|--:|--:|
| 0.5.0, 1 | failed | 4,996,800 updates, 5,121,285 lookups | 24 of 24 | 25,428, never | never | never | 13.7 | 1,346 |
| 0.6.0, 1 | failed | 1,461,400 updates, 2,553,361 lookups | 24 of 24 | 28,181, never | 34,603 | never | 14.9 | 1,989 |
| 0.5.0, 2 | failed | 0 | 24 of 24 | 14.1, 150.5 | 983 | 8.4, 8.6 | 18.3 | 1.4 |
| 0.6.0, 2 | passed | 0 | 24 of 24 | 18.6, 85.5 | 860 | 9.2, 9.3 | 20.1 | 11 |
| 0.5.0, 3 | passed | 0 | 24 of 24 | 14.3, 60.2 | 737 | 7.6, 7.7 | 19.5 | 5.5 |
| 0.6.0, 3 | passed | 0 | 24 of 24 | 16.5, 66.0 | 778 | 7.4, 7.5 | 19.4 | 5.0 |

A run has 14.4 million updates and 18 million lookups. "Never" means that over 1% failed.
The first pair had a starved host, and its driver was up to 12.5 and 6.5 s late, so it compares nothing. The second run of 0.5.0 missed the limit on acknowledgements on a quiet host; the cause was not established.
In the two quiet pairs, 0.6.0's median acknowledgement took 4.5 and 2.2 ms longer. Which fix costs that is not known.

Not measured on 0.6.0: the job's full ten minutes, higher rates, many machines and small tasks. 5dfac042, which lets consumers pass a task that feeds its own key, came after these runs.

## In the tests

`TieredIndexTest.aSpaceWithoutTiersMovesToThemByARelease` ran twelve seeds under one limit of 180 s, and ran out of it on a crowded machine while it was still making progress. It injects no fault and judges no delay.
Each seed is now a case of its own, with the same work and assertions.
