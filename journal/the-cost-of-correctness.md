# What correctness cost the main job

0.3.0 (e32cf230) and the mended code ran alternately, three times each, on one 32-core machine that ran nothing else:

```sh
SEED=7 scripts/main-job.sh --rate 40000 --seconds 45 --warm-up 15 --checks 3 --untouched
```

All twelve runs passed, at 40,000 updates and 50,000 lookups a second, and no checked answer was wrong. Times are p99 in ms, in the order run.

| Build | Freshness | Acknowledgements | Pair lookups | Cores |
|---|---|---|---|---|
| e32cf230 | 248, 159, 161 | 48, 36, 38 | 18.2, 5.9, 5.7 | 10.9, 10.3, 10.5 |
| c6a79bf4: takes, snapshots, identity, old folders | 168, 158, 169 | 40, 39, 40 | 6.0, 5.8, 5.8 | 10.8, 10.4, 10.5 |
| e32cf230, some hours later | 191, 165, 295 | 45, 37, 60 | 6.0, 5.9, 15.1 | 11.3, 10.5, 11.6 |
| 29ed40a4: also the gate on growth, stoppable rules, Meridian's room | 200, 174, 192 | 46, 42, 48 | 6.1, 5.8, 6.4 | 11.8, 10.9, 11.3 |

The host took processor time from both of 0.3.0's worst runs. In the two calmer pairs, 29ed40a4 had a freshness 9 ms worse and used 0.4 to 0.5 more cores.
That is inside 0.3.0's own range, so three runs bound the cost and do not settle it.

Not in these runs: the later fixes of handovers, HTTP takes, merges and CSV. A CSV row took about 330 ns in place of 220, in one rough measurement.

## A later build, on a smaller graph

The same machine and rates, with `EDGES=10000000`, `--seconds 30 --warm-up 12 --checks 6`. All six runs passed, and no checked answer was wrong.

| Build | Freshness p50 | p99 | Acknowledgements p50 | p99 | Pair lookups p99 | Cores |
|---|---|---|---|---|---|---|
| e32cf230 | 52, 50, 53 | 131, 96, 92 | 8.1, 8.3, 8.7 | 29, 28, 28 | 5.2, 6.0, 6.1 | 9.7, 9.4, 9.4 |
| a252e4cc | 59, 56, 60 | 101, 107, 100 | 9.8, 9.7, 10.5 | 29, 29, 30 | 5.3, 5.3, 5.4 | 10.1, 9.6, 9.9 |

In every pair the median update took 5 to 8 ms longer to show and 1.4 to 1.8 ms longer to be acknowledged, on 0.2 to 0.5 more cores.

The same again, once [acknowledgements in runs waited for their tier](bugs/task-misses-earlier-write.md). All six passed.

| Build | Freshness p50 | p99 | Acknowledgements p50 | p99 | Pair lookups p99 | Cores |
|---|---|---|---|---|---|---|
| e32cf230 | 60, 56, 62 | 110, 100, 104 | 9.7, 9.0, 10.2 | 29, 26, 30 | 5.5, 5.3, 6.4 | 10.4, 9.6, 10.2 |
| c55adf9a | 62, 63, 60 | 108, 110, 98 | 10.2, 11.0, 10.1 | 30, 32, 29 | 5.5, 6.4, 5.5 | 10.3, 10.3, 10.2 |

The ranges overlap. The worst pair had a median 7 ms worse, on 0.7 more cores.

## The release

On 50 million edges, with `--seconds 180 --warm-up 15 --checks 6`. All six runs passed, no request failed, and all 72 checked answers were exact.

| Build | Freshness p50 | p99 | Acknowledgements p99 | Pair lookups p99 | Cores | Processors' wait for the host, s |
|---|---|---|---|---|---|---|
| e32cf230 | 89, 91, 93 | 151, 165, 164 | 36, 41, 38 | 5.6, 5.8, 5.8 | 10.3, 10.4, 10.6 | 81, 24, 30 |
| 32c9e81b | 92, 109, 135 | 155, 191, 242 | 38, 46, 56 | 5.8, 6.7, 7.8 | 10.5, 11.5, 12.6 | 8, 111, 143 |

The mended code was worse in every pair. Its two worst runs also lost the most time to the host, so these runs cannot tell how much of that is the code's.

The final code, with `--seconds 45`. All six passed, and no checked answer was wrong.

| Build | Freshness p50 | p99 | Acknowledgements p99 | Pair lookups p99 | Cores | Processors' wait for the host, s |
|---|---|---|---|---|---|---|
| e32cf230 | 105, 101, 106 | 165, 166, 180 | 38, 39, 43 | 6.1, 6.3, 6.2 | 10.9, 10.8, 11.0 | 16, 17, 3 |
| 46f060b3 | 109, 120, 100 | 189, 204, 162 | 44, 50, 42 | 6.2, 6.3, 6.0 | 11.4, 12.4, 10.8 | 21, 24, 11 |

By the medians, the p99 is 23 ms worse, on half a core more.

## Tiny tasks

`scripts/tiny-tasks.sh lone relay short-hot bank`, alternately, three times each. Every counter and account was exact.

| Build | Relay, million a second | Short-hot | Bank, thousand a second | Lone hop, ms |
|---|---|---|---|---|
| e32cf230 | 8.2, 7.0, 8.1 | 3.3, 3.7, 3.7 | 398, 461, 487 | 1.18, 0.91, 0.69 |
| 4a3eae58 | 8.0, 7.9, 7.2 | 4.0, 3.5, 3.8 | 387, 471, 495 | 1.01, 1.17, 1.13 |

Relay's median is 3% lower, and its worst pair 11%; the ranges overlap. The four rows together took 4% more processor time, which is outside 0.3.0's range.
A lone hop's median is a quarter longer. It is mostly one sync, and this disk's varied so much that 0.3.0 took up to twice its usual time, so the runs do not settle that.

## Dated calls, counted old states and receipts

The main job on 10 million edges for 30 s at 40,000 updates a second, on a 32-core machine that ran nothing else. 0.4.0 and 10851f9d ran in turn. All six runs passed, each with 2,232 answers checked and none wrong.

| | 0.4.0 | 10851f9d |
|---|--:|--:|
| Freshness p99, ms | 179, 110, 100 | 140, 111, 87 |
| Acknowledgements p99, ms | 53, 34, 31 | 34, 34, 25 |
| Pair lookups p99, ms | 9.3, 5.6, 6.0 | 6.7, 7.5, 4.8 |
| Servers' cores | 10.2, 10.6, 9.9 | 10.0, 10.1, 9.4 |

No cost shows above the noise. The host took the most time from the first run of 0.4.0.
