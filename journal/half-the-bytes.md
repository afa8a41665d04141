# Half the bytes for an update

**Problem.** With 2,000 lookups a second, 32 EPYC cores missed their limits from 300,000 updates a second, while two thirds of them were idle. The nodes wrote about 1 KB for each update.

## The disk is the cause

f9dd753ea ran once on the machine's disk and once on tmpfs, with 50 million edges and 500,000 updates a second for 35 s. All 24 checked answers were exact, and the host took 3 s or less.

| | Freshness p99, ms | Acknowledgements | Written, MB/s | Flushes a second | Disk busy | Idle cores |
|---|--:|--:|--:|--:|--:|--:|
| tmpfs | 758 | 45 | | | | 20 |
| Disk, in its good seconds | | | 490 to 590 | 1,000 to 1,100 | 31 to 42% | 14 to 20 |
| Disk, in a spell of 20 s | | | 390 to 450 | 110 to 500 | 74 to 93% | 15 to 19 |
| Disk, the whole run | **4,260** | **6% refused** | | | | |

`dd` wrote 4 GB to that disk at 2.3 GB/s just afterwards. So it takes bursts well, and falls to about 400 MB/s after some ten gigabytes in a row. A short test of the disk hides that.

## What the bytes were

These are one node's files after 100,000 updates a second on 10 million edges, which is the same load for each edge. The last column is what Zstandard's level 1 leaves of each kind.

| In the log | Share | Compressed |
|---|--:|--:|
| Patches of weights and arcs | 29% | 0.57 |
| Patches of cliques, a child's own and its parent's copy | 26% | 0.42 |
| A clique's new times, in the sender's outbox and again in the receiver's bag | 27% | 0.78 |
| Traffic, in the door's inbox, in its outbox, and in the leaf's bag | 16% | 0.59 |

| In checkpoints | Share | Compressed |
|---|--:|--:|
| Weights and arcs | 52% | 0.56 |
| Shapes, places and ids, which never change | 31% | 0.80 |
| Cliques | 15% | 0.50 |

Checkpoints [keep step with the log](checkpoints-in-step.md), so a byte less of log is also two thirds of a byte less of checkpoint. The log therefore came first.

## The result

2fb2c5ce (0.7.0) and bc3a94a91 ran in turn under one driver, with 500,000 updates and 2,000 lookups a second on 50 million edges, for 40 s after 20 of warming up. All 72 checked answers were exact, and the host took 5 s or less.
The later build has other changes too, of which none writes less.

```sh
tools/compare-main-job.sh run --rate 500000 --lookups 2000 --warm-up 20 --seconds 40 --checks 4
```

| | 0.7.0 | bc3a94a91 |
|---|---|---|
| Freshness p99, ms | **3,179, 3,064, 2,621** | 795, 815, 782 |
| Acknowledgement p99 | **1.3% refused, 733, 487** | 53, 63, 53 |
| Lookup p99 | 9, 9, 7 | 6, 6, 6 |
| Written while the disk keeps up, MB/s | 490 to 550 | 235 to 285 |
| So for each update, over three replicas | 1,040 bytes | 520 |
| The nodes' cores | 9.1, 9.0, 8.4 | 9.4, 9.8, 9.1 |
| A node's log and checkpoints, GB | 2.6 to 2.9, and 1.6 | 2.4 to 2.6, and 1.0 |
| All nodes killed, until a fresh lookup; once | 8.5 s | 8.6 |
| An emptied node, until all is healthy; once | 13.4 s | 14.1 |

0.7.0 did less work, since its late runs folded more. The log is as long as before, and so holds twice the updates. That did not show in the restart.

The gains alone are counted from the files of one run, and not from runs of their own. A node logs these bytes for an update:

| | Bytes |
|---|--:|
| Patches and keys | 130 |
| Outboxes | 25 |
| The receivers' bags | 20 |
| The door's inbox | 15 |
| Replies and other rows | 10 |
| All, plain | 199 |
| The same, had no times been guessed | 211 |
| **Compressed** | **106** |

So guessing alone saves 5% here, and 8% on the smaller graph. Compressing entries alone saves 39% there, and 47% of the guessed ones here. Checkpoints shrink by 40%, which alone would be a sixth of all.
The update itself is about 5 bytes, an edge and a weight. Only followers that [ran the rules themselves](entries-are-differences.md) could log so little. While they apply differences, the patches alone need about 65 (estimated).

**What is left.** 1,000,000 a second ran once. It wrote 420 MB/s, met a slow spell of that disk, and failed with a freshness of 3,424 ms and 3% refused, with 8 cores idle. It has not run on a faster disk.
One of the three runs at 500,000 ended in the start of such a spell, so the spells still come, and none has lasted ten minutes. Syncing checkpoints every megabyte was not tried again.

**Other workloads** pay for it too. Compressing all of a node's log again took 0.3 to 1.3% of the three nodes' processor time in `short-hot`, `short-relay`, the bank and leases, and left 0.62, 0.75, 0.72 and 0.35 of it.

## Options

| Option | Gain | Verdict |
|---|---|---|
| **The leader compresses an entry** | The log and its packets fall to 0.61 | Chosen. One replica pays, and nothing below the partition knows of it. |
| Each node compresses its log | The same on disk | Three times the work, on the one thread that syncs, and nothing for the network. |
| **A node compresses its checkpoints** | They fall to 0.63 | Chosen. Every policy still goes by their plain size, so the log's budget and the estimates of memory at a start stay as they were. |
| **A clique's times as errors of a guess** | From 3.7 compressed bytes a time to about 2 | Chosen; see below. |
| The same times as differences from the old ones | Not measured | Not built. A parent's copy that had once gone wrong would never heal. |
| The receiver does not log its tuples | 15% of the log | Not built. It could acknowledge them only after its run, and the end of a stage is found by those acknowledgements. |
| Checkpoints leave out what never changes | 31% of them | Not built. It needs chains of files, each a new way to lose a partition. |
| A child keeps no copy of its clique | About 13% of the log, which compresses best | Not built. Its parent would run even when nothing had changed. |
| [The first form of patches](patches-in-columns.md) | 30% of the patches | It costs four times the processor that compression does. |

The library and its level, on those entries and on busy cores:

| | Bytes left | ns a byte to compress | To read |
|---|--:|--:|--:|
| LZ4 | 0.78 | 1.6 | |
| Zstandard, level -1 | 0.75 | 3.3 | 0.8 |
| **Level 1** | 0.61 | 4.4 | 1.3 |
| Level 3 | 0.59 | 7.6 | 1.5 |

Few strings repeat in a patch. The gain is in coding bytes by their frequency, which LZ4 and the negative levels leave out.
The library is native, and unpacks itself into the temporary folder. A node with a full disk must still start, so a decoder in Java stands behind it.

## Guessing a time

Bytes for each changed time, with its share of the bitmap, before and after compression:

| Form | Lower subtrees | Middle ones | The top |
|---|--:|--:|--:|
| Four bytes each, as before | 5.3, 3.8 | 4.6, 3.7 | 4.3, 3.6 |
| A bit that says whether the guess was right, and else its error | 3.5, 2.7 | 2.5, 2.2 | 1.5, 1.3 |
| The same, with a gain remembered for each earlier row | 3.4, 2.5 | 2.4, 2.0 | 1.4, 1.2 |
| No bit, with those gains | 3.6, 2.5 | 2.7, 2.1 | 2.0, 1.2 |
| A dictionary of the row's gains | 4.2, 2.6 | 3.1, 2.1 | 2.0, 1.2 |

Once compressed they hardly differ, so the plainest was built: no bit, and one gain.

## What would shrink too far

A log's budget, a window and a follower's room are all counted in bytes, and a megabyte of zeros compresses to forty. So no entry may stand for more than four times its bytes.
The first design padded such entries up to the bound ("Compress large entries and checkpoints"). That gains on very regular data, but two of the first 64 simulated drills then failed, since their filler no longer filled a disk or a log.
The others passed on a third of their load. Such data now stays plain, exactly as in 0.7.0.

## A field that would have lost a folder

At first the log's record of a checkpoint gained a field for its plain size, as [any record may](../docs/internals/formats.md#later-fields). All simulations passed, since they run one build.
The last step of the rolling upgrade starts 0.7.0 on a finalized folder. It took the record for damage, and deleted every checkpoint and segment. Started so on all nodes by mistake, it would have lost everything.
A compressed checkpoint now has a version of its own in its prologue, at which 0.7.0 stops before it has changed anything. Its plain size is counted by the start that checks it.
