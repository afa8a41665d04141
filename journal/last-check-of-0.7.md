# The last check of 0.7.0

## 1. The outside check

## 2. The scripts for earlier bugs

## 3. The simulator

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

## 6. A fresh clone, and the release archive

Both ran on six shared cores, at a load of 55 to 110, so their times say little. Maven had its dependencies already.

| What | Commit | Result |
|---|---|---|
| `./meridian demo` in a fresh clone | 0e158ee9 | It took 87 s with the build. A node was killed, no request failed, and 687 answers were checked, none wrong. |
| `./package`, unpacked elsewhere, under a path with a space | 8c26c5db | Its commands ran all of part 4. |
| That archive's `scripts/main-job.sh`, with a million edges at 500 updates a second for 60 s | 8c26c5db | It passed. No request failed, 2,013 answers were exact, and the p99 of freshness was 836 ms. |

`./test` was not run in that clone, nor the main job at its full size from the archive.
