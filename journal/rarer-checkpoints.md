# Rarer checkpoints, and the second sync

## Checkpoints

**Problem.** At 200,000 updates a second they were 70% of the 530 MB that the nodes wrote each second.

A checkpoint's cost is fixed, so bytes of checkpoint for each byte of log are the state's size over the log's. [The slope](flat-memory-and-disk.md) made their rate proportional to the log, which then settled near 0.6 of the state.

| Option | Verdict |
|---|---|
| Leave out the rows that have not changed | Not built. It needs chains of files and a new format. Shapes and other constant rows are about half of the state, so it would gain no more than a longer log. |
| Begin checkpoints only when the log is 1.5 times the state | All groups then write together at nearly the full rate, and a light load keeps a long log for nothing. |
| **Make the rate the eighth power of the log's share of its budget, and at least a 32nd** | Chosen, and [since replaced](checkpoints-in-step.md). It is one line, the trickle seemed steady, and the budget and the disk's sizing stay as they were. |

In `StorageTest`, with a log that grows at a quarter of the checkpoints' full rate:

| Power | Checkpoint bytes for each of log | Most disk, in states |
|---|--:|--:|
| 1, as before | 1.61 | 2.5 |
| 5 | 0.79 | 3.3 |
| 8 | 0.71 | 3.4 |

There all groups are small enough to write at once, which holds up to one state more than a real node does.

**A wrong first form** wrote each checkpoint at that low rate. Its frozen state was then held eight times as long, which `SlowCheckpointTest` caught.
Each now goes at a quarter of the full rate or more, as before, and the next waits until the average is met.

## The second sync

Since [the mark is synced before each acknowledgement](a-verdict-that-lasts.md), one comparison had the acknowledgements' p99 at 119 ms for 85, with the same median.
The mark must follow the log's sync, or a power cut would look like damage. So it stays, and the question was why it costs so much.

A script wrote 40 KB and a mark in a loop, beside three writers of checkpoints on the same virtual disk, which other work also used. The variants took turns every half second.
These are the delays of writes that arrive evenly, in ms:

| Each writer's checkpoints | Mark | p50 | p90 | p99 |
|---|---|--:|--:|--:|
| 120 MB a second, synced every 4 MB | none, which is unsafe | 0.84 | 6.8 | 16.6 |
| | after the log, as built | 1.62 | 9.4 | 24.9 |
| | on a second thread, beside the next batch's sync | 2.06 | 9.8 | 22.1 |
| 50 MB a second, synced every 1 MB | none | 0.79 | 4.1 | 12.0 |
| | after the log | 1.19 | 5.3 | 11.5 |
| | on a second thread | 1.40 | 6.7 | 19.8 |

**Each sync flushes the whole device, and so waits for the checkpoints' bytes.** Two syncs meet them twice as often. With less than half of those bytes, two syncs have a shorter tail than one had before.
The p99 is noisy here, but the p90 says the same.

| Also tried | Result |
|---|---|
| Overlapping the mark with the next sync | No gain, as above. The device does one flush at a time. |
| The mark as one direct, synchronous write | The same as a write and a sync: 0.44 and 2.9 ms at p50 and p90, against 0.45 and 3.0. This disk cannot force a single write. |
| Syncing checkpoints every 1 MB, at the same rate | The log's p90 went from 4.4 to 3.1 ms and from 2.9 to 2.5, and its p99 did not move. Not kept, since it would slow a replica's copy on a disk with slow syncs. |
| Committing without marks once all three logs are synced | Not built. Two damaged tails could then lose a write silently, where today none can. |
