# The last check of 0.7.0

**It saw no lost or doubled tuple, but it was not whole, and no part of it ran on the last commit that changes the product.** Fixes kept coming from the check itself, and one machine of 32 cores carried all its parts.

| Part | Result |
|---|---|
| 1. The outside check | Whole for the first time: 97 of 98 verdicts kept. Three fixes followed it. |
| 2. The scripts | 391 of 418 hold, and none shows a new bug. Five did not run, and most ran on earlier commits. |
| 3. The simulator | Six of 75,000 seeds failed. Two of them showed a watch that missed a value, which is mended. |
| 4. Stored data | All 110 comparisons passed. |
| 5. The main job | The ten minutes narrowly missed two limits, and every checked answer was exact. |
| 6. A clone and the archive | The demo and a small main job passed. |

The run at two billion edges also found [a wrong answer](where-the-time-goes.md#the-fourth-run) in regional services, which is mended. [Repartitioning](repartitioning.md) was left out, since it could not be checked in time.

## 1. The outside check

`audit/run --power --release DIR --minutes 15`, with 0.6.0 in `DIR`, was run by a model that wrote none of the product. [promises.md](../tools/audit/promises.md) lists each promise with its check, and those that have none.
Five verdicts were added after the rehearsal began: `profile-fresh`, `profiles-agree`, `in-doubt`, `standby` and `protected`.

| Run | Commit | Seed | Cores | Calls | Faults | Kept | Broken |
|---|---|--:|--:|--:|---|--:|---|
| The rehearsal | 31a4050d | 291072 | 16 | 1,482,644 | The upgrade, and 37 of 41 | 85 of 92 | `progress`, `partial-cut`, `rush-rate` |
| **The whole check** | 8c26c5db | 819737 | 24 | 1,484,123 | The upgrade, and all 41 | 97 of 98 | `rush-rate` |
| A repeat after two later fixes | 25af39f9 | 575509 | 24 | 500,155 | 16, without the upgrade | 92 of 92 | None |

**No run saw a lost or doubled tuple, or a wrong answer.**

### The whole check

It took 38 minutes, of which the verdicts took 6. The cluster was healthy within 31 s of each fault's end. A core that was sampled was about 80% busy.
It judged 12 releases of three profiles, 6 tuples in doubt, four instants of a continuous backup, a promoted standby, 7,505 rows that expired and 2,348 journeys.

**`rush-rate` was broken:** 6 of the 54 seconds between faults were short, where 2 are allowed. They lay in the load's first nine seconds, when every process was a cold one of 0.6.0.
Updates then waited up to 3.4 s, and lookups were in time. No later second between faults was short, and 52 of the 54 disturbances began at the whole rate. The check was left as it is.
Faults follow each other so closely that this verdict has under a minute to judge, and half of that is on the old release.

**The standby ended twice,** which no verdict forbids. It exits when any node with one of its replicas is out of disk or memory, as in `fill` and `fill_heap`, though the disk was full for only 9 s.
The workload started it again, and its promoted state was right. This is now a [known issue](../docs/known-issues.md#work-that-stops).

### The repeat

Two fixes followed the whole check: a6b917f6 for a regional service's searches, and dcb7facc for a replica that had lacked room. There was no time for another whole run, and the whole check had noticed neither bug.
The repeat had every workload, and took 15 minutes. It began on this release, and no second between faults was short, not even the first. The standby ended once more, for lack of memory.

```sh
audit/run --power --minutes 5 --faults pause_service,cut_service,kill_service,cut_clients,fill_heap,fill,kill_one,kill_majority,power_all,cut_pairs,wipe,lose_two,add_and_drain,lose_two_of_five,drained_returns,removed_returns
```

### The rehearsal

Its 16 cores were its own, but not idle: while the other 16 were full, the host took a fifth of each, and the nodes often waited for a core over 80% of the time.
In its first quarter of an hour, a trial of the new workloads and the checkers' tests shared those cores, at a low priority.

After 40 minutes, time ran out before `split`, `cut_one_way`, `earlier_folder` and `restore`. The cluster recovered from each of the others.

| Verdict | What was seen | Cause |
|---|---|---|
| `progress`, broken | Two releases of a map did not end in two attempts of 120 s each. | The first attempt met `finalize`, a full disk and a reboot of all nodes, in which fresh lookups took 6 to 36 s. The second came straight after, at about 0.4 s a run. A release of the town by hand then found that it had switched before it was killed, and itself took 77 s. So it was slow, and not stuck. |
| `expiry`, `incidents` and `release-pages`, untested | No violation, but no release after `finalize` | A workload gives a step up once it has timed out. |
| `partial-cut`, broken | No scan of the pots began and ended within the 15 s of `cut_pairs`. | Not the cut. That space's runs took 2 to 3.6 s in it, as they did just before and after. A scan took 4.5 to 6.7 s, and the client hangs up after 1 to 3 s on most tries. One scan began 0.5 s before the cut, and succeeded 10 s into it. |
| `rush-rate`, broken | 6 of 56 seconds between faults were short. | They lay in the first eight, on cold processes of 0.6.0. |
| `recovery`, untested | Four faults were not dealt. | |

No check was changed for these. The first and third are the known slowness on saturated cores.
In two samples of the nodes' threads, compiling took over a third of their CPU. A node restarts about every half minute here.

The new workloads had three trials of their own, with no wrong answer. In one, on five cores at a load of 120, adding a profile outlasted two attempts of 120 s. That load uses about 30 s of CPU, and took 46 s in the whole check.
There a node also once refused Meridian's new rules, as having run for over 5 s of processor time at their start. The service's later attempt succeeded.

## 2. The scripts for earlier bugs

**No script showed a new bug, but this part was not whole.** Five scripts did not run, five could not tell, and most met only an earlier commit.
They shared 4 to 14 cores with other work, at a load of 50 to 185. Each ran in a network namespace of its own, as a rule once, so a pass of one that races proves little.
Losses and wrong answers went first, and so met the oldest commits: 31a4050d is from before profiles came to follow one feed. Only six of Meridian's were repeated after that.

| Folder, or commit | Scripts | Hold | Fail | Cannot tell | [Retired](retired-scripts.md) | Did not run |
|---|---|---|---|---|---|---|
| `findings` | 13 | 8 | 1 | 0 | 0 | 4 |
| `open-bugs` | 168 | 156 | 5 | 1 | 6 | 0 |
| `bugs` | 203 | 194 | 2 | 4 | 2 | 1 |
| `faults` | 34 | 33 | 1 | 0 | 0 | 0 |
| All | 418 | 391 | 9 | 5 | 8 | 5 |
| Last run on 31a4050d | 180 | 179 | 1 | 0 | 0 | 0 |
| Last run on c87534ef | 78 | 72 | 3 | 3 | 0 | 0 |
| Last run on 8c26c5db | 44 | 43 | 1 | 0 | 0 | 0 |
| Last run on 0a1c911e | 103 | 97 | 4 | 2 | 0 | 0 |

Those that hold include eight that were [adapted](retired-scripts.md). The 37 maps count as one script; it outlasted the runner's 20 minutes after 35, and the last two ran apart.
Seven are cases of `faults/programs` that give no verdict by their exit code, and count because they ran to their end.
Trial patches, models, benchmarks, fuzzers and probes in `harness` folders, `herd`, `overfill` and two JUnit files are no such scripts, and were not run. Nor was `tools/known-issues`.

| Fails | As |
|---|---|
| `keyed-lease`, `known-K51`, `known-K52`, `known-H3`, `known-K81-slow-reach-with-zones` | The known issues `keyed-write-in-runs-needs-home`, `keeper-lost`, `room-is-not-enough`, `full-run-refuses-takes` and `slow-reach-with-zones` |
| `known-K3`, `known-K27-legs-at-scrap-differ` | Limits: old copies on a majority of disks, and a stop on a one-way dead end. `tools/bounds` has the edge of each. |
| `known-C5` | Twice its tasks had not ended in time, and no node died. It is known to fail on starved cores, and 0.6.0 failed beside it. |
| `programs/watermark` | One event of 300,000 counted as late that was not. That order [is no promise](order-at-a-key.md#the-watermark), since the watermark is at another key. It was not compared with 0.6.0. |

Two more failed once, and count as holding. `known-H1` had not stopped its four tasks after a minute, and `parking-fills-heap` had parked 1.3 of 1.76 million tasks when its time was up.
With 14 cores in place of six, each held, and took as long as 0.6.0 beside it. Neither ran on 0.6.0 under the first load, so starvation is the likely cause and not a proved one.

| Cannot tell | Why |
|---|---|
| `remove-misses-growth`, a loss | Three times its fault came too soon, and nodes 1 and 3 saved nothing. Its node 3 took over 30 s to get there. **This is untraced,** and was not compared with 0.6.0. |
| `drain-cancel` | The drain ended before the cancel. |
| `known-K81-backup-fails-in-roll` | The roll outlasted the snapshot's minute. |
| `kept-jars` | Its clock stopped it after 62 of 80 deploys. No node had ended. |
| `autoscale-removes-live-machine` | It never reached its first removal, as in the last check. |

Ten others gave no verdict at first, and held when run again. Most had waited in vain for a start or a `meridian load`, which takes 23 s of CPU for three vertices, in 0.6.0 too.

**Did not run to their end:** the four of `findings/overload`, which need idle cores, and `replies-never-swept`, which takes 15 minutes. So no script here has checked this release's mends for overload.

## 3. The simulator

The check asks for 100,000 new seeds. When this was written, 75,000 had run, in order from 1700000000: the first 40,000 on 4e79c2fef, and the others on 0a1c911e7. Six failed. The rest were running on 8398b5165, the last commit that changes the product.

| Seed | What it showed | Cause | Outcome |
|---|---|---|---|
| 1700047449, 1700053054 | Promise 1 broke: a watch missed a value. The tuples were right. | [A row that an operator returned](bugs/watch-misses-returned-row.md) passed for a task's store, and the same run replaced it. | Mended in 8398b5165. |
| 1700015064 | A partition stayed without a leader. | [A replica that had lacked room](bugs/outgrown-replica-misses-new-room.md) never noticed that it had some again. | Mended in 0a1c911e7. |
| 1700014414 | `promote` waited for good. | [The standby's target had no base yet.](bugs/standby-wants-a-base.md) | Mended. |
| 1700012426 | A write was refused beside two full disks. | [A move for balance](bugs/move-joins-two-full-disks.md) put one partition on both, for a second. | A known issue. |
| 1700064419 | After a storm of 20 minutes, a partition refused calls for the whole minute that followed, and its new replica stayed empty. | [Abandoned copies clogged the new replica's disk.](bugs/abandoned-images-clog-disk.md) Why calls waited was not shown. | A known issue. |

No checker was changed.

## 4. Stored data and programs of earlier releases

**All 110 comparisons passed,** with the archive of 8c26c5db. The checker wrote none of the product.

Each of the six released commits ran three nodes, with a free-running bank, a bank in runs, and Meridian on Rome's roads. The banks had tasks on one key and on two, and a parked task.
Each left backups that it took under load, folders after a clean stop, and folders after kills under load: node 3 first, node 2 five seconds later, and node 1 after 0.4 s more.

| What was opened | When it was compared | Against |
|---|---|---|
| Both banks' folders | Before `finalize`, after it, and after a further kill of all nodes | One receipt for each acknowledged transfer, balances that fit the receipts, and the parked task. Before `finalize`, the calls in doubt and the last ten were repeated under their old keys. |
| Meridian's folders | After `finalize`, and for 0.6.0 before it too. The killed ones also after the further kill. | Each acknowledged row, a new row, and 1,000 pairs by Dijkstra |
| The backups | After a restore into another count of partitions | The same, for all that was acknowledged before the backup began |

Four attempts did not start, through the checker's fault. It put the killed folders in the place where the stopped ones had just been upgraded, and the nodes rightly took them for old copies. In a new place they opened.
Below level 6, status then gives the wrong reason, which is [a known issue](../docs/known-issues.md#other-bugs).
No cluster had TLS, tokens or an OpenStreetMap map, and none lost power.

These were left to the tests:

| What | Test |
|---|---|
| Leases, watches, timers, traces, indexes, tokens and connectors' progress in old folders | `BusyFixtureTest`, `Level5FixtureTest` |
| Old maps with zones, incidents and expiring speeds | `ReleasedSpaceTest`, `FeedsFixtureTest` |
| Power cuts during an upgrade | `OldReleasesTest` |
| The roll from 0.6.0 and back, and refusals to mix releases | `tools/rolling` |
| The programs in 0.6.0's manual | `ManualTest`, `ExamplesTest` and their neighbours. All 22 blocks of Java in that manual and all its Java examples are in this one, to the letter. Of its 66 other blocks only five have changed, all in the internals. |

Level 7 now has its fixtures beside those of level 6, written at 0a1c911e: three folders, backups, a continuous backup, two Meridian spaces, four layouts, and the list of encoded shapes.
None holds tuples in doubt, a second profile or a timetable.

## 5. The main job

**The ten minutes narrowly failed.** 28ded694 ran once on 32 cores, with 50 million edges of the new seed 70913, at 160,000 updates and 200,000 lookups a second.
Its p99s were **1,073** ms for freshness, 92 for acknowledgements and **20.4** for lookups. No request failed, and all 1,720 checked answers were exact.
The cores waited 528 s for their host, against 2 to 17 s in the shorter runs. That is the likely cause, but no second run was made, so this release has no passing run of ten minutes.

0e158ee9 ran three times in turn with 4c10362a, for 40 s at each rate, and all 576 checked answers were exact. Both passed every run at 40,000. At 180,000 the new build passed one, and the old none.
It uses fewer cores and is fresher under heavy load. **It is slower in places:** three delays at 40,000, `short-hot`, the bank and leases. [The journal](the-main-job-at-0.7.md#the-release-candidate) has every run.

## 6. A fresh clone, and the release archive

Both ran on six shared cores, at a load of 55 to 110, so their times say little. Maven had its dependencies already.

| What | Commit | Result |
|---|---|---|
| `./meridian demo` in a fresh clone | 0e158ee9 | It took 87 s with the build. A node was killed, no request failed, and 687 answers were checked, none wrong. |
| `./package`, unpacked elsewhere, under a path with a space | 8c26c5db | Its commands ran all of part 4. |
| That archive's `scripts/main-job.sh`, with a million edges at 500 updates a second for 60 s | 8c26c5db | It passed. No request failed, 2,013 answers were exact, and the p99 of freshness was 836 ms. |

`./test` was not run in that clone, nor the main job at its full size from the archive.
