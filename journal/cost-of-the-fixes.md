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

Not known: which change adds 13% more tasks, and what the fixes cost at 160,000 updates a second, under a `write` token, or for the Kafka connectors.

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

## In the tests

`TieredIndexTest.aSpaceWithoutTiersMovesToThemByARelease` ran twelve seeds under one limit of 180 s, and ran out of it on a crowded machine while it was still making progress. It injects no fault and judges no delay.
Each seed is now a case of its own, with the same work and assertions.
