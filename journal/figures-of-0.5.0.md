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

Each row is one run of 600 s, and every checked answer was exact.

| Commit | Seed | Updates a second | Host wait, s | Freshness | Acknowledgement | Lookups | Their p99.9 | Cores: nodes, service, driver | Answers checked |
|---|--:|--:|--:|--:|--:|--:|--:|---|--:|
| `48f6687b` | 7 | 180,000 | 16 | **1,131** | 72 | 14 | 43 | 6.5, 13.9, 5.2 | 24 |
| `48f6687b` | 7 | 150,000 | 3,534 | **6,259** | **4.3% failed** | **2,916** | 4,456 | 5.0, 12.6, 4.6 | 24 |

At 180,000 the host was quiet, no request failed, and only freshness missed. Its p50 was 602 ms and its worst 1,409, and 81 of the 600 seconds were over the limit. So 200,000 was not tried, and **that goal is missed.**

At 150,000 the host withheld four or five cores on average, and the driver itself ran 2.9 s late at p99. Of 90 million rows 3.9 million failed, and so did 23,025 of 112 million lookups; the report names refusals (429) and missing replies.
Lookups were over their limit in 304 seconds of the first eight minutes, and in none of the last two.
