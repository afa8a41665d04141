# Figures of 0.5.0

These are all the runs that were made for this release's figures on the large machine, the worse ones too.
Each series had a fresh AMD EPYC virtual machine with 32 cores and 128 GB, which ran nothing else. Its host had other tenants.
*Host wait* is the time for which the machine's cores waited for the host's, summed over the cores and over the whole run, set-up included.
A few seconds mean a quiet host. Runs with much more are not comparable with quiet ones.

The main job had 49.7 million edges, three nodes with real fsync, one service and the driver on that machine, with the script's default settings, so the nodes' niceness was 5.
There were 1.25 lookups for each update. Delays are p99 in milliseconds unless a heading says otherwise, lookups are those between pairs, and bold figures miss their limit.

## Against 0.4.0

Commits `26755374` (0.4.0) and `1adac61e` ran alternately, in the order of the rows. The newer driver measured the main job on both, and each had its own driver for the tiny tasks.

```sh
../new/tools/compare-main-job.sh prepare
../new/tools/compare-main-job.sh run --rate 40000 --seconds 60 --checks 12
BLACKBOARD=$PWD/blackboard ../new/scripts/tiny-tasks.sh short-relay short-hot lone bank
```

No request failed, and each run's 12 checked answers were exact.

| Run | Host wait, s | Freshness | Acknowledgement | Lookups | Their p99.9 | The driver's own delay | Servers' cores | Nodes, service |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| 0.4.0, 1 | 645 | 594 | **127** | **174** | 220 | 158 | 10.2 | 5.0, 5.2 |
| new, 1 | 205 | 471 | 43 | 11 | 31 | 6.1 | 7.7 | 3.4, 4.3 |
| 0.4.0, 2 | 413 | 381 | 82 | **25** | 38 | 14 | 10.7 | 5.5, 5.2 |
| new, 2 | 2 | 420 | 30 | 3.7 | 7.0 | 1.5 | 6.3 | 2.9, 3.5 |
| 0.4.0, 3 | 1 | 167 | 39 | 3.0 | 7.2 | 0.7 | 10.6 | 5.9, 4.6 |
| new, 3 | 58 | 533 | 50 | **112** | 182 | 94 | 6.5 | 2.9, 3.6 |

The servers take 6.5 cores where they took 10.6, by the medians. That **misses** the goal of 5.5.
Only one run of each had a quiet host. In those two the lookups are alike, and freshness is 420 ms where it was 167, which is the price of pacing the runs.

| Run | `short-relay`, million tasks a second | `short-hot` | `lone`, ms a hop | `bank`, thousand transfers a second | Its p99 |
|---|--:|--:|--:|--:|--:|
| 0.4.0, 1 | 4.68 | 3.06 | 1.31 | 292 | 178 |
| new, 1 | 4.33 | 2.48 | 0.67 | 343 | 164 |
| 0.4.0, 2 | 6.08 | 3.80 | 0.46 | 408 | 158 |
| new, 2 | 6.28 | 3.32 | 0.48 | 459 | 122 |
| 0.4.0, 3 | 6.31 | 3.76 | 0.50 | 444 | 135 |
| new, 3 | 6.36 | 3.48 | 0.54 | 427 | 143 |

Every new median lies within the range of 0.4.0. But **`short-hot` is 7 to 19% slower in each of the three pairs,** and 12% slower between the two quiet runs, so it has probably regressed. The cause was not sought.

## Against the baseline

Commits `dfd8c22` ([the baseline](baseline.md)) and `48f6687b` ran alternately, with the newer driver for the main job on both, and each with its own for `short-relay`.
The flags were `--rate 40000 --seconds 30 --warm-up 20 --checks 12`. That driver cannot speak to the baseline's nodes, so a copy of `scripts/main-job.sh` left `--cluster` out of its `meridian bench` on both sides.
The nodes' cores were read from `/proc` over 20 s of the run. No request failed, and each run's 12 checked answers were exact.

| Run | Host wait, s | Freshness | Acknowledgement | Lookups | Their p99.9 | The driver's own delay | Cores: nodes, service | `short-relay`, million a second |
|---|--:|--:|--:|--:|--:|--:|---|--:|
| baseline, 1 | 12 | **1,565** | 84 | **51** | 72 | 34 | 7.0, 7.1 | 1.04 |
| new, 1 | at most 16 | 428 | 29 | 3.9 | 7.5 | 1.6 | 3.1, 3.6 | 6.14 |
| baseline, 2 | 2 | 467 | 64 | **46** | 64 | 29 | 5.9, 6.7 | 1.19 |
| new, 2 | unknown | 424 | 31 | 4.3 | 8.0 | 1.9 | 3.0, 3.5 | 6.74 |
| baseline, 3 | 4 | 475 | 65 | **42** | 63 | 25 | 5.5, 6.5 | 1.10 |
| new, 3 | 61 | 483 | 45 | **31** | 50 | 19 | 2.8, 3.6 | 2.63 |

The host wait of the first two new runs was counted together with that of the first two runs below, which followed them.

## The full ten minutes

```sh
tools/compare-main-job.sh prepare
tools/compare-main-job.sh run --rate 180000 --checks 24 --timeline
```

The last row had `SEED=4127` in both steps and `--checks 48`.

Each row is one run of 600 s, and every checked answer was exact.

| Commit | Seed | Updates a second | Host wait, s | Freshness | Acknowledgement | Lookups | Their p99.9 | Cores: nodes, service, driver | Answers checked |
|---|--:|--:|--:|--:|--:|--:|--:|---|--:|
| `48f6687b` | 7 | 180,000 | 16 | **1,131** | 72 | 14 | 43 | 6.5, 13.9, 5.2 | 24 |
| `48f6687b` | 7 | 150,000 | 3,534 | **6,259** | **4.3% failed** | **2,916** | 4,456 | 5.0, 12.6, 4.6 | 24 |
| `2055ea1d` | 4127 | 160,000 | 63 | 705 | 48 | 7.0 | 14 | 6.4, 12.3, 4.9 | 48 |

**160,000 updates and 200,000 lookups a second passed,** in the only run at that rate. No request failed, and the worst freshness was 872 ms. At the end the largest node had 4.0 GB resident and the service 10.9, and all data took 8.8 GB.

At 180,000 the host was quiet, no request failed, and only freshness missed. Its p50 was 602 ms and its worst 1,409, and 81 of the 600 seconds were over the limit. So 200,000 was not tried, and **that goal is missed.**

At 150,000 the host withheld four or five cores on average, and the driver itself ran 2.9 s late at p99. Of 90 million rows 3.9 million failed, and so did 23,025 of 112 million lookups; the report names refusals (429) and missing replies.
Lookups were over their limit in 304 seconds of the first eight minutes, and in none of the last two.

## Kills

This and all that follows ran once on `2055ea1d`, on the machine of the run at 160,000.
Each node was killed in turn, with `--rate 150000 --seconds 122 --warm-up 45 --kill-at 10 --kill-at 60 --kill-at 110 --checks 12`. A killed node starts again after 20 s. The host wait was 6 s.
No request failed, and the 12 checked answers were exact. The p99 was **1,606** ms for freshness, 76 for acknowledgements and 8.6 for lookups, on 18.6 cores.

| Kill at second | Worst freshness (the goal is 1,500) | Freshness stays under 1 s after | Lookups |
|--:|--:|--:|--:|
| 10 | **2,359** | 44 s | 12 |
| 60 | **1,843** | 38 s | 7.2 |
| 110 | 733 | at once | 4.6 |

**The goal is missed,** and by more than in an earlier run with the same flags, which had 1,622, 1,335 and 598 ms.
The worst delay came over 30 s after its kill, and the third node did not return within the run. So the cost seems to lie in a node's return rather than its death. That was not traced.

## Storms and dumps

These are the steps of `tools/storms.sh`, at 40,000 updates a second. They check no answers against Dijkstra's. None of the driver's requests failed.

| Step | Host wait, s | Case | Freshness | Acknowledgement | Lookups |
|---|--:|---|--:|--:|--:|
| `storms` | 4 | The whole run | 819 | 79 | 5.2 |
| | | The second of each surge | 795, 819, 700 | 80, 80, 59 | 12, 7, 8 |
| | | The worst second while the hub's edges close and reopen | 590 | 44 | 6 |
| `dump` | 13 | The main job beside 24.9 million speeds | **1,417** | **209** | 10 |
| `pace` | 9, with `outage` | The main job, in part beside fresh lookups | 428 | 33 | 4.3 |

The dump was fresh after 19.8 s beside the main job, and after 16.8 s alone. In `outage` the cluster was back after 7.9 s, and the expired speeds were gone 9.7 s later.
In `pace` the nodes took 3.0 cores, or 5.5 with 5,000 fresh lookups a second, whose p50 was 123 ms and p99 448. A closure on a quiet service showed in 15.6 ms, with a p99 of 28.3.

## Verbs and leases

Three nodes and the client shared all 32 cores, with 12 partitions and a host wait under 1 s. These are the median milliseconds of `blackboard bench verbs --tuples 10000000`.

| Verb | Java | HTTP | Command |
|---|--:|--:|--:|
| write one | 1.2 | 3.7 | 696 |
| write 1,000 | 4.1 | 8.6 | 774 |
| read a table's key | 1.3 | 3.2 | 553 |
| read a bag's key | 1.2 | 10.6 | 553 |
| read an empty key | 8.9 | 10.2 | 614 |
| take at a key | 2.3 | 3.9 | 557 |
| take at an empty key | 9.2 | 10.9 | 520 |
| lease and complete | 4.1 | 6.4 | 1,012 |
| count all | 5.2 | 6.2 | 504 |
| first 1,000 | 8.7 | 10.6 | 586 |
| explain at a key | 1.0 | 1.6 | 459 |
| await | 1.1 | 1.8 | 416 |
| fire a rule and await | 8.6 | 9.9 | 1,008 |
| read by another field | 73 | 79 | 651 |
| count by another field | 66 | 65 | 553 |
| take by a field that nothing matches | 223 | 204 | 692 |
| scan all | 2,753 | 6,062 | 5,243 |
| take any | 1.7 | 2.6 | 541 |

**Most take about two to three times as long as was measured for 0.2.0.** That was on another machine, and the two were not run side by side, so this does not show whether the code or the machine is the cause.

Three runs of `blackboard bench lease` on the same cluster then gave 717,000, 771,000 and 775,000 jobs a second, and each checked its 2,000,000 jobs.

A map release under load was not measured, so the paced upload has no figure at this size.
