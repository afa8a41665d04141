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
