# Continuous backup from the differences between versions

## The problem

In a trial as a payments platform, a bad rule charged the wrong fee for 20 s, and the only earlier state was the last manual backup. A lost site lost as much.
The aim was a copy within 3 s of the space at the 99th percentile, for under 5% of its throughput, from which any instant can be restored.

## What to send

Only the last was built and measured.

| Option | What speaks against it |
|---|---|
| A full backup every few seconds | A bank of 1.2 GB takes 324 MB and 2 s each time. |
| The partitions' Raft logs | They have no common cut, and nodes would have to keep them for a slow reader. |
| The differences between two versions' exports, as tuples | This was the plan. An export is not a function of single rows, as the next table shows, and each dependence would need its own repair on the way back. |
| **The differences between two versions' stored rows** | A restore needs `core`, and memory for one partition. The backup's format is the partition's, which every later release must read anyway. |

| An export depends on | Beside the row itself |
|---|---|
| The number of a tuple that was on its way | The partition's next number |
| An age | The partition's clock |
| The date of a merged tuple that has none | Whether another at its key is parked |
| Whether a reply or a source's progress counts | The version, in a space with runs |
| Whether a row in doubt was removed | A row among the sessions |

With stored rows, a restore rebuilds each partition's store and runs the node's own export on it. So it equals a full backup by construction, and `Restore` needed no change but its source.
Three more things came free. A deploy needs no new base. A large row travels as a patch, which is most of Meridian's traffic. And leases and sessions are in the stream, which a change of the partition count would need.
The simulator's comparison, byte for byte, passed its first 300 seeds.

## What the plan had missed

- **Replicas can hold different states for one version.** One that gets a finished run with an image freezes it later, with further replies. A step read there would take those for sent. So each state has a stamp, which every later page and step must match. A restore checks its rebuilt stores against the same stamps.
- **A base would be the lag.** The plan wrote it in place of a step. Here it is read beside the steps, for a point that is already committed. Only lost pins make a step whole.
- **A pin of a minute is synced to each node's disk,** to outlast a restart. The follower's last 45 s, and two holders take turns, so no call is needed to release one.
- **The last finished run says nothing of the lag.** Acknowledged writes may wait behind a stalled one. The follower asks for a fresh version, which costs an idle space an empty run each second.
- **Somebody may empty the target.** The follower would have gone on with useless steps and a healthy lag. It now lists the files each minute. The first draft mended an idle space only at its next point, a minute later, which a test found.

## Guards

`restore --paused` first paused every rule. In a space with runs that makes the copy unreadable as soon as a timer falls due, or at once if a trigger waits for another tuple, since a paused rule holds up the run.
Letting runs pass all paused rules would give wrong answers after a write. So there only timed rules are paused, and runs pass those.

## Found after it was built

- **A state was saved with the next program.** A fresh version's reply names the revision of its own time, and the version may have closed before the switch. A standby of such a point fired a rule that its original had not had, in one seed of 300 with tiers. A single backup waits for the switch before it asks, and the follower now does too. The simulator checks each point's revision.
- **A rival went on for good.** It had started so slowly that its next number was already deleted, so its conditional create succeeded. A commit now also lists the bases, since a step is deleted only behind a later one.
- **The minute's look missed the parts of steps.** Each step now names the last one before it that has parts.

## Measurements

Three nodes, the driver and the follower shared 12 cores of a machine whose disk other work used. The target was a folder on that disk. `tools/backup/Cost.java` drove a bank of 22 million accounts, 1.1 GB.

| At 5,000 transfers a second, two rounds of 45 s | Alone | Followed |
|---|--:|--:|
| Transfers a second | 4,999 and 4,998 | 5,000 and 5,003 |
| A batch's wait for its receipt, p99 | 44 and 45 ms | 43 and 41 ms |
| The nodes' cores | 3.07 and 2.81 | 3.49 and 2.70 |
| The follower's cores | | 0.03 and 0.02 |
| The worst lag | | 1.07 and 1.06 s |

The whole state was 324 MB, and was saved 2.8 s after the command began. The cost is below the noise of these rounds, which is over 5% for the cores.

**Flat out the target is missed.** The first two pairs of 10 s gave 193,000 and 254,000 transfers a second alone, and 215,000 twice when followed. Six further pairs gave 167, 160, 209, 199, 175 and 93 thousand alone, and 128, 148, 171, 158, 105 and 84 followed: 21% less. The worst lag was 2.1 s.
I guessed at the comparison of pages, or at old pages that the collector must keep. To tell, five rounds of 7 s on 5 million accounts, with all files in memory, added one thing at a time:

| Once a second | Thousands a second | Mean |
|---|---|--:|
| Nothing (ten rounds) | 167 to 260 | 209 |
| A fresh version, and no more | 131, 158, 179, 186, 243 | 180 |
| That and its pins | 152, 201, 157, 193, 210 | 183 |
| The whole follower | 151, 204, 178, 174, 202 | 182 |
| The whole follower, every 2 s | 168, 219, 155, 209, 197 | 190 |

Both guesses were wrong: the cut alone costs as much as the whole follower. It took 0.1 to 0.4 s to close under that load, and the cores were not all busy. Any reader that asks for a fresh snapshot each second pays the same. What stands in the way is therefore the cut of a saturated free-running space.

A bank of 1,000 accounts, on six cores and once, lagged by at most 1.13 s. At 5,000 a second the nodes took 2.98 cores alone and 2.81 followed, and the wait's p99 was 179 and 251 ms. Flat out it made 21,000 and 27,000.

Meridian had 10 million edges, 20,000 updates and 25,000 lookups a second, for one pair of runs of 30 s. Every checked answer was right.

| | Alone | Followed |
|---|--:|--:|
| Freshness, p99 | 274 ms | 272 ms |
| Acknowledgements, p99 | 11 ms | 19 ms |
| Pair lookups, p99 | 3.5 ms | 4.0 ms |
| The nodes' cores | 2.0 | 2.1 |
| The worst lag, after the first base | | 1.17 s |

Its base was 354 MB, and a step about 3.3 MB. I did not find out whether the acknowledgements waited for the target's syncs on the shared disk.

## The counter-examples

| Shortcut | Test in `ContinuousBackupTest` |
|---|---|
| Giving a late row its future number in a step | `aTupleThatWasOnItsWay...` |
| Using a step that is not whole | `aFollowerThatDiesAtAnyCall...` and `aStandbyThatIsPromotedInMidTraffic...` |
| Dating a step when it is asked for | `anInstantHasNothing...`, which was seen to fail with that shortcut |

## Left

- A restore rebuilds one partition at a time, on one thread. The bank's 34.6 million tuples took 100 s into one node, on seven busy cores.
- Nothing is compressed, and old steps are never merged into longer ones.
- `DifferenceReader` gives pages to any sink, and `PartitionCopy` turns them into imports for any count of partitions. Together they are the copying half of a repartition. Its last step must also carry leases, which imports drop.
