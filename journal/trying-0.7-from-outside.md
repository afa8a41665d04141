# Trying 0.7.0 from outside

A model that wrote none of the product used each new feature as separate processes, through HTTP and the commands, and judged the replies with checkers of its own.
It read the code first, to choose what to try. All ran on one machine at a load of 40 to 200. Unless it says otherwise, a trial ran once, on three nodes, and its faults were signals and emptied folders.

## Found

Each had a control that passed. A general load found the second and the fifth; the others were suspected from the code.

| What happened | It took | Cause | Since |
|---|---|---|---|
| Tasks changed a constant, so equal inputs gave other results. | A constant `Collector`, or three rarer forms, of 56 tried | Initializers were not guarded, and the JDK's own functions were trusted. | Mended |
| An overloaded node exited. | A pause of a second, in 4 runs of 4 | The gate asked whether a caller had given up, and that question could throw. | Mended |
| A road stayed closed for cars and open for trucks, or the reverse. | Two requests at once: 38 edges of 200 | Each space chose its own order. | Mended by [one home for the feed](#the-feeds-one-home) |
| A truck ignored `oneway:motorcar`, `maxheight:lanes`, `hgv_articulated` and `maxweight:goods`. | 74 sets of tags, for five profiles | Only some checks asked the keys that bar it. | Mended |
| A new profile kept an old speed over a newer one. | A feed with `observed_at` during the load: 60 and 130 edges of 20,000 | A copy that kept the newer row's time passed for that row. | Mended |
| A follower went on, though no later state could be restored. | One deleted part of a large step | It looked only for its base's parts. | Mended |
| A fresh lookup for a truck gave an older weight than had been confirmed. | Services paused for 1 to 3 s, in 4 runs of 4 | The mend for the third find wrote what it had read, whatever had come since. | Mended; the script then passed twice |
| A van drove over a closed road that only trucks may use. | Loading it after the closure | Only the car's traffic is copied, and the car lacks that road. | Mended |

The seventh shows the usual price of a mend that runs in the background: it is one more writer, and nothing orders it with the others.

## Held

| What | Under | Judged |
|---|---|---|
| HTTP takes without a key: slow, stalled, pipelined and half-closed, beside two operators who returned tuples in doubt | 11 faults | None of 22,530 was lost. None came twice but by a return. |
| Three tiers in any order, with watches, rows changed in place, and reads that keep their goal through paused rules | Four runs, 31 faults | 63,000 tuples. No query showed half a run, no watch had a gap, and 79 answers at a goal were fresh. |
| Admission, free-running and in runs | 16 writers for each space; two runs | 1,824 writes. None that was refused saved anything. |
| Tasks that hold too much memory, beside sound ones, on heaps of 256 MB | 6 faults | 16 of 177 were parked, all rightly. No node ended. |
| `carry-over` from a Monaco that 0.6.0 had loaded | A kill of the command and a node | Lists and 18,000 cells were equal, also under the same further feed. |
| Rows that expire, in all three modes | Faults, renewals and backups; and one node two hours fast, through restarts | None went early or moved twice. |
| `restore --at`, `--paused` and a promoted standby | Killed and paused followers, and `--keep 30s` | 23 copies had all that was confirmed before the previous state, and nothing begun after their own. |
| A followed state, and a standby, against a backup's file | Deploys, a rollback, merges, leases and parked tasks, on one node | They were equal. The standby's bags and retries had the same order too. |
| `Out.inParts`, and patches with repeats | 6 faults | 3,601 tasks equalled a model, with parts that shared an array or threw. Whether helpers ran was not observed. |
| New York's roads, from 0.6.0 forward, back, forward and finalized, and then released | 6.4 million rows, 3 faults | 4,284 pairs equalled Dijkstra's, and every edge ended with its last row. |
| Fresh lookups that need no run | Rare writes, kills and pauses | None was stale, among 17,293 lookups of which 70% were fresh ones. |
| A grid of 480 by 480, for its wide cells, through the same roll at 9570d2b6 | 49,741 rows, 7 faults | 5,169 pairs equalled Dijkstra's. |
| The takes and the tiers, through that roll at 5065b32e | Kills and pauses throughout | 51,360 tuples passed the tiers rightly. Of 46,460 takes' tuples none was doubled, and 9 were lost. A node's kill allows that until `finalize`, but the trial did not record when they went. |

Of 2,200 new simulator seeds, one failed: 83001297 at 9570d2b6. A standby in runs was promoted paused, from a point that had been saved 70 ms after a rollback.
That point held a trigger which the returned program could fire, so the copy ran its task, and parked it. Nothing was lost.
The follower now asks for its version only after every partition has switched, which probably mends this. But that changes the seed's history, and the simulator's new check of a point's revision does not catch the old one. A further 1,500 seeds passed after the mend.

## The outside check

Neither run dealt all its faults, for want of cores. Together they dealt 21 of 41, and **no verdict on data or answers was broken.**

| Run | Kept | Untested | Broken |
|---|--:|--:|---|
| `--power --release` from 0.6.0 at 7e23dc73, on 12 cores, seed 364097. It rolled forward, back and forward, finalized and rebuilt. | 70 | 14 | `rush-rate`: the first 21 s, on a cold 0.6.0, and 7 s after `finalize`. The cores were full. |
| `--power --slow 6` at 49fd096b, on 7 shared cores, seed 722325 | 71 | 10 | `progress`, `recovery`, `rush-rate`, `status` and `detour`, all by their limits in seconds |

In the second, a restarted node needed 27 s to read 26 MiB, and had not caught up after three minutes, though it was gaining. That ended the run. Starvation fits every failure, but none was repeated on idle cores.

These faults have yet to be dealt to 0.7.0: `reboot_all`, `cut_one_way`, `restore`, `forgetful_majority`, `lose_for_long`, `lose_for_good`, `lose_two`, `lose_two_of_five`, `damage`, `cut_pairs`, `pause_service`,
`drained_returns`, `removed_returns`, `pause_briefly`, `outrun_follower`, `earlier_folder`, `power_one`, `stall_disk` and `fill_heap`. `rolling_restart` did not end.

## Repartitioning

It was tried on its branch, whose code is gone, and [left out of the release](repartitioning.md). Java and HTTP clients kept their own records through 57 switches, in spaces that ran freely, in runs and in tiers.
At a drawn step the command was killed or paused, a client was paused, a node or all nodes were killed, or a rival began. Nothing was lost, doubled, stale or out of order.
That covers keyed repeats, takes, leases, retries, watches, timers, expiry, an index, merges, mirrors and a continuous backup. Named tokens, full nodes, large tuples, deploys and rollbacks held in trials of their own.

| What happened | Cause |
|---|---|
| A scan in two parts, with a switch between them, gave 573 of 1,000 rows, and 218 of those twice. | A part was a range of the present partitions. |
| Running Meridian services refused for good all traffic that needed room. | They asked the nodes about the old space. |
| By reading, Meridian's Kafka readers would have stopped. | The space's id was its lasting name. |
| After 33 switches, Meridian refused every lookup. | The jumps in its runs added up to what marks a loss. |
| A repeated completion was told that its lease had run out. | A lease had another text after the switch. |

All five were in code that had assumed a space's id, count or versions to be fixed, and none in the switch itself. Kafka, regional services and a standby were not tried.

## The feed's one home

Five writers each owned some of 72 roads, which releases gave to cars and took away. After each reply a writer looked its roads up afresh for every profile, and compared them with a model.
They sent weights, speeds by edge and by way with `ttl` and `observed_at`, and incidents, while old requests were repeated under their keys.

| What happened | It took | Cause | Since |
|---|---|---|---|
| A repeated incident closed its roads again, though it had been deleted. | A release that gave the car one of them. The model found it. | The retired map refused the repeat, which then passed for new. | Mended |
| A road came back closed after no map had had it, and a trucks' road kept its time at ten times the length. | Two releases. It was suspected from the code. | Nothing judged the side roads at a profile's own release. | Mended |

| What held | Under | Judged |
|---|---|---|
| Two regional services, without repeats of incidents | Six restores of the car, a van that was dropped and loaded, a loader killed at the switch, and faults of nodes and services | 1,462 writes and 9,057 lookups |
| A van that is like the car, on Monaco with 16 partitions | Whole-map feeds, a release, paused services and a kill | 192,480 pairs were equal. |
| Services with the roles `read` and `write` | Two releases | With only `read` services running, a truck's fresh lookups get 503, as the manual now says. |
| The model again at 8c26c5db, with both mends and all repeats | Four releases whose loaders were killed or paused at the switch, a restore of the car, and 9 faults of nodes | 1,859 writes, 816 repeats and 9,433 lookups |

Kafka with profiles, a map larger than a city, and cut links were not tried.

## Wrong turns

- A test of old maps hung on level 7's new fixture. It waits for the map to be brought up to date, which that one already is, so it keeps to the older fixtures.
- A query seemed to show half a run. The trial's rule added one whenever its busy loop gave 42, which it did for the id 42.
- A flooded cluster seemed not to recover from a pause. Status was right to call it unhealthy: its runs took over 5 s.

## Leads without a trial

- Those runs should have been sized to about a second. Writes of 9,000 triggers from 16 writers at three nodes may all get room at once.
- `Backup.save` compares a reply's revision with the program's, as the follower did before that mend. A backup to a file during a deploy was not tried.
- `protect` covers one space, so Meridian's profiles and timetables each need their own.
- A follower whose clock leaps ahead once deletes older states, and stamps all later ones with that future time.
- A row that expires into a bag checks only its table's reservation, and not that of a task elsewhere that reads the bag with `all`.
- Not tried: S3, a standby in a cluster of its own, TLS and tokens, watches past 48 MiB, the trickle at a full leader, cut links under takes, Kafka with profiles or `carry-over`, and routes of other profiles judged on a real map.
  Of the scripts for earlier releases' bugs, only those for takes, rollbacks and half-closed clients were run again.
