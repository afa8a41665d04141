# Checkpoints in step with the log

**Problem.** At 200,000 updates a second two runs [missed their limits for no known reason](what-an-update-still-costs.md). The pace of 400 ms was blamed, and withdrawn.

## How it was found

Both paces ran on 32 cores, with 50 million edges and 2,000 lookups a second, for 40 s each, printing every second and a [timeline](../docs/internals/where-the-time-goes.md). Delays are p99, in ms.

| Updates a second | Pace | Calm seconds: freshness, acknowledgements | The others | Their worst | The whole run |
|--:|--:|---|---|---|---|
| 240,000 | 250 | 420 to 510, 32 to 65 | 31 to 37 | 1,622, 368 | 1,442, 208 |
| 240,000 | 400 | 630 to 740, 30 to 89 | none | | 700, 61 |
| 500,000 | 250 | 495 to 620, 41 to 82 | 3 to 14, and from 27 | 3,194, 602 | 2,867, 500 |
| 500,000 | 400 | 710 to 790, 43 to 72 | from 13 | 4,980, failures | 4,751, failures |

So the pace was innocent, and the processor was too: it was 43% busy. The bad seconds came in spells of about ten, and a sync took 0.5 ms at the median and 77 at p99.
The last partitions of the later tiers spent half their time in commits. Ten seconds is how long all checkpoints of three nodes take on that disk, beside their logs' 340 MB a second.

## The cause

Checkpoints went at [the eighth power of the log's length](rarer-checkpoints.md). That was meant to settle at a steady trickle, and it cannot.
The log is trimmed only up to the oldest checkpoint. After a load all groups' checkpoints are of one age, so the log keeps growing until the *last* of them has been written again, and the rate reaches its top.
That round therefore is short, and leaves them all of one age once more. **Each round repeats the bursts of the one before,** and three replicas have them together, since their logs are alike.

## Options

In `StorageTest`, 32 groups share a steady log. These are the checkpoints that end in each second, from the tenth:

| The rate follows | Checkpoints | Verdict |
|---|---|---|
| The log's length | 0 0 0 0 0 0 2 8 5 11 1 3 0 2 1 0 0 4 0 0 0 0 1 0 5 4 7 6 | Bursts for ever. |
| **The log's growth: one round for each three quarters of its budget** | 3 2 2 3 2 3 2 3 2 3 2 3 2 3 2 3 2 2 3 2 3 2 3 2 3 2 3 2 | Chosen. The first round spreads the groups' ages evenly, whatever they were. |
| How slow the log's syncs are | Not built | It would react only after commits had suffered, and must still write the same bytes. |

The length still counts once the log is past its budget, as when the state grows. With one round for 0.8 of the budget and a later start of that, the test's disk passed its bound of four times the state.
Small groups are now begun a few at a time, since those that are written together end together.

No quiet run at 500,000 has confirmed this yet; see [the closing figures](the-main-job-at-0.7.md).

Under heavy writes the log settles at 1.5 times the state, and checkpoints write two thirds of a byte for each of its bytes.
