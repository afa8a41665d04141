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

## The counter-examples

| Shortcut | Test in `ContinuousBackupTest` |
|---|---|
| Giving a late row its future number in a step | `aTupleThatWasOnItsWay...` |
| Using a step that is not whole | `aFollowerThatDiesAtAnyCall...` and `aStandbyThatIsPromotedInMidTraffic...` |
| Dating a step when it is asked for | `anInstantHasNothing...`, which was seen to fail with that shortcut |

## Left

- A restore rebuilds one partition at a time, on one thread.
- Nothing is compressed, and old steps are never merged into longer ones.
- `DifferenceReader` gives pages to any sink, and `PartitionCopy` turns them into imports for any count of partitions. Together they are the copying half of a repartition. Its last step must also carry leases, which imports drop.
