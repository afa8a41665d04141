# The last check of 0.5.0

The last commit that changed the product is 2055ea1d. Models that had not written the code made these checks. They ran side by side on one machine of 32 cores, mostly on cores of their own, at a load of over 100.
**Two parts ran out of time,** the outside check and the scripts. [The figures](figures-of-0.5.0.md) have the main job's ten minutes on that commit. The comparisons with 0.4.0 and the baseline, and the runs on many machines, were made on slightly earlier ones.

## The simulator

50,000 new seeds ran, from 500000000. Two failed. Both were [traced and mended](six-failed-seeds.md) only after the release.

- **500009542** is a stall. Node 5 joined, a space was made, and node 4 lost power 0.1 s later. Nodes 2 and 3 noticed after 1.6 s, but node 5 still followed node 4 after 5 s, so their group elected nobody.
- **500022401** breaks a check of the first promise. A tuple from an abandoned take went back after its handover's 3 s, and so as a new write, although no taker had been cut off for long enough.
  The checks for lost and doubled tuples held. The storm had held connections, a hung disk and three power cuts of all nodes.

## The outside check

**It saw no lost or doubled tuple and no wrong answer, but it was not whole.** It ran once on a package of 2055ea1d, as `audit/run --power --slow 5 --rate 500 --release DIR`, with unchanged 0.4.0 in `DIR` and the seed 346406.
It had 14 cores of a busy machine, so the clients paused about five times as long as usual, and the rush had half its rate.

Of 85 verdicts, 80 were kept, `rush-rate` broke, and four were untested.

- The upgrade ran whole, with its five steps and seven faults, two of them power cuts. It took 14 minutes.
- Time then ran out after 17 of the 37 other faults, and the rebuild from backups followed. The cluster recovered from every one.
- Sixteen faults never ran on this commit: `stall_disk`, `cut_clients`, `outrun_follower`, `lose_two`, `power_one`, `damage`, `pause_service`, `add_and_drain`, `cut_all`, `rolling_restart`, `reboot_all`, `restore`, `slow_one`, `split`, `lose_two_of_five` and `lose_for_good`.
  Each ran under load in a rehearsal, on an earlier commit. `kill_one`, `pause_one`, `cut_one` and `power_all` ran only before `finalize`.
- So `recovery`, `two-lost`, `detour` and `five-replicas` count as untested, and `image` gave no verdict.
- `rush-rate` fell short in 20 consecutive seconds of the 43 between faults, all before the first fault.

| What was judged | Count |
|---|--:|
| Recorded calls | 224,483 |
| Transfers, each made once | 11,341 |
| The rush's updates, and its answers compared with Dijkstra | 713,803 and 35,108 |
| Answers through 17 releases of a map, and cursors from before a release | 6,996 and 21 |
| Rows written after an unknown outcome | 98 |
| Waiting takes of 22 killed takers | 1,141 |
| Speeds and incidents that were seen to expire | 313 and 27 |
| Trips between positions | 227 |
| Leases in order | 369 |
| Jobs with retries, and those of them that were given up | 282 and 58 |
| Indexed searches, through 18 deploys | 798 |

### What the check gained

Its upgrade used to stop every node, and never finalized. It now rolls three of five nodes, deals six faults to the mixed cluster, rolls the rest, cuts all power, goes back to 0.4.0, rolls forward again, and kills a node during `finalize`.
It has twelve new verdicts, for expiry, incidents, positions, leases in order, retries, indexes, killed takers and pages across releases. Each rejects at least one doctored record.

### The rehearsals

None saw a lost or doubled tuple, or a wrong answer. Other work kept the rest of the machine busy.

| On | Cores and load | Faults under load | Calls | Kept | Broken |
|---|---|---|--:|---|---|
| 4b6fc1ee | 8, the whole load | 1. It was stopped, since that rolling restart took 487 s. | 135,635 | 51 of 70; 13 untested | `finish`, `few-tasks`, `progress`, `no-hang`, `rush-rate`, `two-lost` |
| ce91f132, from 0.4.0 | 8, pauses four times as long, 200 updates a second, no optimizing compiler | 38 with the upgrade's steps. It was stopped to use more cores. | 248,695 | 79 of 85; 2 untested | `few-tasks`, `monitoring`, `rush-rate`, `two-lost` |
| a6d594bb | 16, the whole load | 15, with all those left over, three partial cuts and the rebuild | 359,669 | 79 of 83; 2 untested | `rush-rate`, `partial-cut` |

- **`progress` and `no-hang`** broke on saturated cores, where round trips between nodes took up to 440 ms. Six calls or waits outlasted 240 s, and a node that took 35 s to start failed `/health` for 15 s. Neither broke in the other two.
- **`finish`** was a false alarm. A round of the relay ran out of time, and the checker forgot its tokens. With them, all 61 counters were exact. The record now carries them into the next round.
- **`few-tasks`** found that the manual was out of date. A new space has doors, so an update costs one task there besides one for each level. The manual now says so, and the check bounds each kind by itself.
  Its first new form demanded exactly one task at a door, which was wrong for a space that 0.4.0 had loaded.
- **`two-lost`** broke twice because that fault came after the clients had been told to stop.
- **`monitoring`** counted three requests on old connections to nodes that had been killed. The lighter load had slowed the monitor, which `--slow` now leaves alone.

### Why `rush-rate` and `partial-cut` break

Both come from cold processes on saturated cores, and unchanged 0.4.0 shows both. The check starts 16 JVMs, and the five nodes' optimizing compilers alone take two to three cores for minutes. Neither check was loosened.

**`rush-rate`** allows 5% of the seconds between faults to fall short. A run has only about 50 such seconds, and half are the first of the load. In those a write takes about 0.4 s.
Each feed sends one every 0.64 s and waits for its reply, so it works off an early delay slowly. In the third rehearsal the 11 short seconds were the first 11. All 868 late writes were sent over half a second late, behind an earlier one, and all 13,758 lookups were in time.

**`partial-cut`** demands that a scan of the pots, a space with runs, begin and end within a cut of 15 s. The runs do not stop: six began during the cut that broke it. But each took 2 to 3 s, and a fresh scan waits for the present run and the next.
The client hangs up after 1, 2, 3 or 10 s, at random, and each new try waits for a later run. It drew 2, 3 and 2 s, and then succeeded in 6.7 s, after the cut. The verdict now also demands that runs begin during the cut.

These runs had six workloads on eight cores, and only partial cuts:

| Release | Short seconds between faults | Cuts without a whole scan | Median write at the start, and two minutes later |
|---|---|---|---|
| 0.4.0 | the first 11 of 43 | the first of 3 | 191 ms, 28 ms |
| a6d594bb | the first 10 of 44 | the first of 3 | 260 ms, 72 ms |
| a6d594bb | the first 5 of 44 | none of 9 | 177 ms, 97 ms |

The last column may mean that this release warms up more slowly on starved cores. These are single runs beside other work, and that was not traced.

## The scripts of earlier bugs

There are 249 scripts: 182 of 0.3.0's bugs, 21 of 0.4.0's, 26 of 0.2.0's faults and maps, and 20 of this release's own finds. They ran about ten at once on five to seven cores' worth of time, mostly at a load of 80 to 170.

| Commit | Ran | Held at the first try |
|---|--:|--:|
| 48f6687b, a rehearsal | 249 | 241 |
| 2055ea1d, the final code | 226 | 220 |

These are all that did not hold at the first try. No controls ran.

| Script | 48f6687b | 2055ea1d | Why |
|---|---|---|---|
| `many-partitions` | Failed 3 of 6 | Held | **Open, and perhaps worse than in 0.4.0,** which held 3 of 3 beside it. Three small nodes with 3,000 partitions gave each other up, and had not finished after 80 s. One failure had four cores to itself, but a heap histogram was taken during it. In two of the passes the write got 503. The cause is untraced. |
| `known-C5` | Failed | Failed, then held | Tasks were left after 80 s, and no node ended. In the rehearsal a node waited for a processor 93% of the time. A second run on the final code had four cores to itself. |
| `cut-service-writes-lost-map` | Held | Failed | It listed 43 of 50 closures. The script reads only the first page, and a page ends after 250 ms. A copy that follows `next` held 5 of 5. In the fifth the service was slowed on purpose: the first page had one row, and all pages had 50. That is the likely cause, but the failed run did not record `next`. |
| `take-after-hang-up` | Failed | Failed | One tuple was gone each time. The script races: on starved cores a node can answer the first takes before SIGSTOP stops it. A copy that looks failed twice, and both times exactly the missing tuples lay unread in their takers' sockets before the close. On 48f6687b, 94 rounds with shorter pauses that waited for the stop lost none. A copy that waits for the stop held on the final code. |
| `kafka-in-shared-group-splits` | Held | Failed, then failed, then held | Each run printed the right refusal and the same counts, but in two the reader ended after the script's 30 s. The third had idle cores, and took 26 s in all. |
| `parking-fills-heap` | Failed, then held | Held | It had parked 1.41 of 1.76 million tasks when its time ended, at a load of 156. Side by side, that phase took 66 s, and 57 s on 0.4.0. |
| `reset-comes-back` | Held | Could not tell, then held | The loader gave up on a node that had only just been started, before the test began. |
| `drain-cancel` | Could not tell | Could not tell, then held | In the rehearsal the drain ended before the cancel arrived. |
| `old-closure-stays` | Could not tell | Replaced | It goes straight from 0.2.0, and the upgrade steps now say that 0.4.0 must open such a space first. Copies that do so, with and without finalizing, held on both commits. Their first try on the final code could not tell, since 0.4.0's service did not get ready in time. |
| `known-H3` | Failed | Did not run | It is the known issue `full-run-refuses-takes`. |
| `page-expires-in-restart` | Failed | Did not run | It is a known issue. |

Two passes of the rehearsal prove little: `many-leases` stopped at 920,000 leases without a refusal, and `list-while-parked` parked no task.

These 23 ran to their end only in the rehearsal: `stress/many-watches`, `operator/retry-all-kills`, `runs/new-merge-kills-nodes`, `stress/query-hot-key`, `stress/known-C4`, `stress/list-parked`, `stress/kept-jars`, `meridian/regional-lookup-500`, `meridian/table-kills-service`, `meridian/origins-kill-service`, `stress/known-C2`, `stress/known-H3`, `stress/known-H2`, `history/page-expires-in-restart`, `operator/autoscale-orders`, `meridian/replicas-ignored`, `meridian/reach-pages-mix`, `exhaustion/forgotten-watch`, `exhaustion/full-disk`, `exhaustion/meridian-dead-service`, `exhaustion/meridian-new-edges`, `exhaustion/runaway`, `meridian/old-closure-stays`.

Two ran on neither commit: 0.2.0's `programs/run.sh`, which prints measurements and no verdict, and `lost-deploy-changed-key`, which is a test for the simulator.

## The fault table

All 57 rows ran once on 2055ea1d, as two clusters side by side on six cores, which were nearly always busy. **0 of 10,502 checked answers were wrong;** the last three rows check none.
The cluster became healthy by itself after each row but `reboot-all-but-one`, which needs an operator. Stalls are in seconds.

- `deaf` (2.7 s) missed the goal of 2 s, and `clean-reboot-beside-dead` (8.9 s) that of 5 s. Both are worse than in earlier runs, and neither [showed again](three-stalls.md).
- `calm` and `disk-low-follower` were each cluster's first row. Both stalled for 2.6 s and had rows refused with 429. They were already slow in the seconds before the fault, while both clusters were cold.
- The other long stalls are those of a lost majority, the only service's restart and an overload.

| Row | Freshness | Acknowledgements | Lookups | Failed rows | Failed lookups |
|---|--:|--:|--:|--:|--:|
| `calm` | 2.6 | 1.6 | 0.7 | 3,600 | 28 |
| `kill-leader` | 0.6 | 0.2 | 0.1 | 0 | 0 |
| `kill-follower` | 0.7 | 0.2 | 0.1 | 0 | 0 |
| `stop-leader` | 0.7 | 0.4 | 0.2 | 0 | 0 |
| `stop-follower` | 0.4 | 0.1 | 0.1 | 0 | 0 |
| `flap` | 1.4 | 0.4 | 0.1 | 0 | 0 |
| `zone-cut` | 1.9 | 1.7 | 0.1 | 0 | 0 |
| `zone-reboot` | 1.5 | 0.4 | 0.1 | 0 | 0 |
| `zone-lost` | 1.6 | 1.3 | 0.1 | 0 | 0 |
| `two-lost` | 18.6 | 16.8 | 0.1 | 0 | 0 |
| `crash-beside-dead` | 55.6 | 50.8 | 0.1 | 9,000 | 0 |
| `clean-reboot-beside-dead` | 8.9 | 4.1 | 0.1 | 0 | 0 |
| `reboot-all-but-one` | 50.1 | 44.8 | 0.1 | 9,000 | 0 |
| `small-heap` | 1.5 | 0.9 | 0.1 | 0 | 0 |
| `sync-hangs-leader` | 0.5 | 0.1 | 0.1 | 0 | 0 |
| `sync-hangs-follower` | 0.4 | 0.1 | 0.1 | 0 | 0 |
| `disk-hangs-leader` | 0.4 | 0.1 | 0.1 | 0 | 0 |
| `disk-hangs-follower` | 0.3 | 0.1 | 0.1 | 0 | 0 |
| `disk-hangs-long-leader` | 0.6 | 0.1 | 0.1 | 0 | 0 |
| `disk-hangs-long-follower` | 0.3 | 0.1 | 0.1 | 0 | 0 |
| `disk-slow-leader` | 0.4 | 0.2 | 0.1 | 0 | 0 |
| `disk-slow-follower` | 0.3 | 0.1 | 0.1 | 0 | 0 |
| `disk-stutters-leader` | 0.3 | 0.1 | 0.1 | 0 | 0 |
| `disk-stutters-follower` | 0.3 | 0.1 | 0.1 | 0 | 0 |
| `disk-errors-leader` | 0.4 | 0.2 | 0.1 | 0 | 0 |
| `disk-errors-follower` | 0.4 | 0.2 | 0.1 | 0 | 0 |
| `disk-full-leader` | 0.6 | 0.3 | 0.1 | 0 | 0 |
| `disk-full-follower` | 1.2 | 0.5 | 0.1 | 0 | 0 |
| `disk-low-leader` | 0.9 | 0.4 | 0.2 | 0 | 0 |
| `disk-low-follower` | 2.6 | 1.7 | 0.9 | 5,490 | 53 |
| `disk-stays-full` | 0.7 | 0.3 | 0.1 | 0 | 0 |
| `disk-full-then-killed` | 0.8 | 0.4 | 0.1 | 0 | 0 |
| `hung-then-dead` | 0.8 | 0.3 | 0.1 | 0 | 0 |
| `deaf` | 2.7 | 1.0 | 0.1 | 0 | 0 |
| `mute` | 0.7 | 0.6 | 0.1 | 0 | 0 |
| `cut-two-zones` | 0.6 | 0.3 | 0.1 | 0 | 0 |
| `cut-all-but-one` | 0.9 | 0.7 | 0.1 | 0 | 0 |
| `cut-service` | 0.7 | 0.6 | 0.1 | 0 | 0 |
| `cut-islands` | 1.5 | 0.1 | 0.1 | 0 | 0 |
| `loss-one` | 1.0 | 0.3 | 0.1 | 0 | 0 |
| `loss-one-heavy` | 1.5 | 1.0 | 0.1 | 0 | 0 |
| `loss-all` | 1.2 | 0.3 | 0.1 | 0 | 0 |
| `large-packets-node` | 1.3 | 1.2 | 0.1 | 0 | 0 |
| `large-packets-link` | 1.0 | 0.1 | 0.1 | 0 | 0 |
| `large-packets-service` | 0.3 | 0.1 | 0.1 | 0 | 0 |
| `hung-beside-cut` | 2.0 | 1.8 | 0.1 | 0 | 0 |
| `service-restart` | 8.7 | 8.6 | 7.8 | 9,540 | 14,171 |
| `rolling-restart` | 1.4 | 0.3 | 0.1 | 0 | 0 |
| `grow-and-drain` | 1.4 | 0.3 | 0.1 | 0 | 0 |
| `release` | 1.5 | 0.5 | 0.1 | 0 | 0 |
| `release-and-kill` | 1.2 | 0.5 | 0.1 | 0 | 0 |
| `release-and-cut` | 0.9 | 0.3 | 0.1 | 0 | 0 |
| `release-and-two-lost` | 37.0 | 36.2 | 0.3 | 8,400 | 0 |
| `release-and-stop` | 1.1 | 0.4 | 0.3 | 0 | 0 |
| `overload-5x` | 1.8 | 1.4 | 0.6 | 2,490 | 1,278 |
| `overload-30x` | 7.4 | 4.5 | 1.9 | 11,790 | 6,864 |
| `dump` | 0.5 | 0.2 | 0.1 | 0 | 0 |

## Earlier releases' data

**On 2055ea1d, the folders, backups and Meridian spaces of all four earlier releases open whole.** No comparison failed.

Each old release filled three nodes with the programs of its docs and examples, and with leases, a watch, timers, parked tasks and keyed calls, in both checkpoints and log.
It also loaded a generated DIMACS graph with an origin, and Monaco from OpenStreetMap, and sent both traffic; 0.4.0 added Rome on 64 partitions. Then it made backups and stopped.
0.5.0 opened the folders, finalized, restarted and released each map again. A new cluster restored the backups.
At each stage the programs got more input, and their tuples had to equal those that the old release had made from the same input.

| | 0.1.0 | 0.2.0 | 0.3.0 | 0.4.0 | All |
|---|--:|--:|--:|--:|--:|
| Tuples and parked tasks equal, from folders and again from backups | 5,064 | 5,064 | 6,410 | 6,518 | 23,056 |
| Equal across `cluster finalize` | 7,748 | 7,748 | 9,667 | 9,775 | 34,938 |
| Equal across the restart | 10,833 | 10,833 | 13,302 | 13,411 | 48,379 |
| Comparisons of tuples after rules had fired | 28,042 | 28,042 | 39,410 | 39,410 | 134,904 |
| Answers equal to Dijkstra's (130 trips on each graph, asked at each stage) | 910 | 910 | 910 | 2,340 | 5,070 |
| Times in Monaco equal to the old release's (100 trips) | 600 | 600 | 600 | 800 | 2,600 |
| Programs compiled, deployed and run | 8 | 8 | 10 | 10 | 36 |
| Client programs that print what their docs show | 2 | 2 | 2 | 2 | 8 |

None of 600 repeats under old idempotency keys applied again. All 36 old leases held and could be completed, 400 timers fired once, and eight parked tasks were retried by their old ids.
On a Meridian space of 0.3.0 or before, a service answers `not_loaded` until `cluster finalize`, says why, and then recovers without a restart.

An earlier run, on a6d594bb, failed one comparison for each release before 0.4.0. The check was wrong: it expected the same text for a parked task's id, which has named its cluster since 0.4.0. It now retries each task by its old id.

The check has limits. The data was small, the clusters had no credentials, and the old nodes stopped cleanly. Each went straight to 0.5.0, with a stop.
After rules fired, the working table `Heard` of `ShortestPaths` was not compared. Once Monaco was released again its times change by design, so only its traffic was compared, and its routes only had to be answered.

## The first commands

All ran on 2055ea1d, on shared cores of a machine whose load was over 100. Maven's cache was already full. `./test` was not part of this.

| Command | Result |
|---|---|
| `./meridian demo` in a fresh clone | Passed in 145 s with its build. All 701 checked answers were exact. |
| The README's bank, in that clone | Printed both lines that the README shows. |
| `bin/meridian demo` in the unpacked archive | Passed in 118 s. All 671 checked answers were exact. |

No update or lookup failed in either demo. The README's "about a minute" could not be judged at that load.

## Fixtures of level 5

The product of 2055ea1d wrote them; they take 1.3 MB.

- `busy-node-5.zip` and `loaded-space-5.zip` continue the earlier releases' series.
- `new-forms-5.zip` is a folder and a backup with indexes, grown nested records and a stack. The folder also has a retry in its pause, a token, a write's plan, a data version and connectors' progress.
- `fed-space-5.zip` is the backup of a map that was released again, with doors, gates, street names, a zone, expiring speeds and incidents. Deadlines follow the wall clock, so its test judges only the state after them.

`FormatsTest` now holds every encoded type to level 5's list too, and `MeridianLayoutTest` has 0.5.0's seven layouts. Two planted edits, a swap of two roles and another type for `StopToken`'s field, were both named by `FormatsTest`, while level 4's list alone let them pass. The swap also failed the fixture's test.
No fixture holds the proof of a clean stop, which needs several nodes, or a gate in the middle of a switch. Only their records' shapes are guarded.

## A second reading

A model that had written none of it read the wait after emptied disks, and the changes to existing tests from 14d472af to 2055ea1d.

### The wait after emptied disks

**One silent loss was found and mended.** A log that was damaged at a byte from before a space was made left no trace of that space, so its replicas opened unmarked.
Beside one emptied disk, the space served without 40 of 120 confirmed tuples, in two runs of two. With a later byte it waited, and with the fix it waited in three runs of three.
After the fix 1,500 fresh seeds passed, 1,000 of them with the focus `DISKS`.

**No false wait was found.** The rule applies only where no majority of voters is sure. Each row ran once, on real processes, with writes between the faults and none during them.

| Case | Result |
|---|---|
| Both joiners of a new cluster are killed twice as they join | It formed. |
| Each of three disks is emptied in turn | No wait, and no loss. |
| All nodes are killed and lose their witnesses, with and without an emptied disk | The same. |
| A space is made while one node is down, and another is then emptied | The same. |
| A newcomer is killed as it joins, and again in a drain, each time beside an emptied disk | The same. |
| Two of five replicas are emptied at once, twice, and again in a reboot of all | The same. |
| Beside 0.4.0, two nodes return upgraded and empty, and then the old one is emptied in a reboot of all | The same. |
| Two of three are emptied, and one folder is put back | It waited, and then lost nothing. |
| Two of three are emptied, twice in a row, and three of five once | It waited, and served after `accept-data-loss`. Only what the survivors lacked was gone. |
| The same at level 4, and then back to 0.4.0, a reboot, and forward again | 0.4.0 read everything. No record or message has a new form. |

The new handover of a slow node was only read, and so was the patience of a full voter.
One lead was not tried: a replica that still lists a gone voter takes `accept-data-loss` for a repeat, unless its process has accepted that loss. It should matter only if most amnesic replicas are such.

### Changed tests

| Test | Verdict |
|---|---|
| `CreationTest` | Stricter. It now requires the wait, and reads the data back. Maps are compared by their bytes. Only the storms that lose majorities may accept a loss, so the others still catch a false wait. |
| `tools/containers` | Stricter: two emptied pods must now wait. |
| `SerialReplay`, `KeyOrder` | Sound. They excuse only the new rule that gives up a retried job, since a trace shows no leases. `RetriedJobs` and the audit judge that rule. |
| `GrowingRecords` | Stricter: it also judges a restored copy. At level 5 it grows nested records too, and the flat program runs at level 4. |
| `GrowingLabels` | Narrower, and rightly so. In runs it no longer grows a record inside a table, because a deploy now refuses that. `OlderWritersTest` tests the refusal. |
| `NestedFieldsTest` | Stricter: a write that erased a field must now be refused. |
| `IndexAudit`, `SnapshotAudit`, `Auditor`, `RandomProgram` | They only gain checks. |
| `ReplicaSnapshots` | Looser, within the promises. On a filtered scan, one replica may give a cursor where another gives none. The tuples must still agree, and the cursor must lead to nothing. |
| `ManualTest` | Every case survived the split. **It had become looser:** its search for untested Java skipped the pages that moved to docs/internals. That is mended. |
| Audit: `few-tasks` | Looser by one task, the door's, which is bounded by itself. The cells' bound is as before. **The door's count had no lower bound,** and now has. |
| Audit: `no-majority` | **It left out the two new kinds of job,** and now has them. |
| Audit: `same-key`, `release-pages`, the partial cuts | Stricter. |
| Audit: `finish` | As strict. A round that timed out is still reported, and its tokens are judged with the next. |
| Audit: the upgrade | Stricter for a roll. But it no longer tries an upgrade that stops every node, which small clusters and older releases still need. |
| Audit: `--slow`, SIGUSR1 | The defaults are as before, and a skipped fault fails the run. A result with `--slow` is of a lighter load, and must say so. |
| `scripts/main-job.sh` | **Easier.** A release's loader now gets only spare cores. The limits are the same, but its figures must say so, and a gain over earlier ones is not all the product's. |
| `LoaderTest`, `DamagedIndexTest`, `UnfinishedUpgradesTest`, `AcceptedLossTest`, `ClusterCommandTest`, `UpgradeTest`, `QueryRowsTest`, `SampleBytesTest`, `tools/kafka` | As strict, or stricter. |
