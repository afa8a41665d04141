# The testers of 0.8.0

Each tester was a model that had written none of the code. It got the promises and the list of known bugs, and counted a find only if it showed on real processes, repeated, and passed with its trigger left out.
A find that is mended has a file in [bugs](bugs), and the others are [open](open-bugs.md). What they had no time for is in [the leads](leads.md#the-testers-of-080).

| Part | Build | Minutes | Finds | Kinds |
|---|---|--:|--:|---|
| The core | 0.7.0 | 45 | 7 | Five stop work beside a lost partition, and two break the limit on a task's time. |
| Clients and connectors | 0.7.0 | 40 | 8 | Two losses, a wrong answer, two crashes and three that stop work. All but one are in the Kafka connectors. |
| The operator's tools | 0.7.0 | 41 | 8 | Five losses, two wrong answers and a minor one. Four are in the standby. |
| The fixes of backups, pauses and tokens | The fixes | About 15 | 3 | Two losses that the fixes had left, and a new way to stop work. |
| The fixes of expiry, doubt and calls | The fixes | About 25 | 4 | Two rows that never expire, and two ways to stop writes. Three came or grew with the fixes. |
| The fixes of Meridian's roads and timetables | The fixes | About 25 | 3 | A loss that a fix had left, and two wrong routes that a fix had brought. |
| The fixes of mirrors and memory | The fixes | About 25 | 3 | Two services that wrongly stay ready, and a hang. The fixes had left all three. |

Of the second four's 13 finds, six came or grew with a fix. Adapting one of their scripts showed one more: a deploy that checked an expiry could fail, since it set a timer from the wrong thread.
Nobody but their authors has tried the fixes of those finds, or those of GTFS feeds and live reports.

## What held

**The core.** None of its finds came from random faults; all came from reading or from trials by hand.

- A record of clients' calls was checked against the promises in three runs: seven nodes in three zones with torn writes and hung disks, four nodes kept at their quota, and five with 40 partitions. They had 37 faults, 91,696 calls and 214,356 checks. Only the known expiry in a later tier failed.
- About 20 verbs, timers, expiry and transfers worked on sound partitions beside lost ones, with and without partition 0 and the control group.
- The autoscaler grew a full cluster from three nodes to seven, and shrank it, with no row missing. Syncs of up to 900 ms left no tuple in doubt. Endless, hoarding and throwing parts were parked.

**Clients and connectors.** These checkers were not shown to fail on a planted error.

- Both connectors passed 35,137 records once and in order over SASL and TLS, through 13 faults of three brokers of 3.9. So they did 45,735 through a roll from 0.6.0, back and forth, and 600,000 through a full cluster with two kills.
- Mirrors with older and newer records equalled reads in 9,360 comparisons over 31 rollbacks, but for a hidden table. A watch in runs had 1,500 of 1,500 events.

**The operator's tools.**

- Car, truck, foot and timetables were equal after a promotion between two secured clusters. Twelve of 13 states from within a release were restored rightly, and the other led to a find.
- Two rolls with scaling lost or doubled none of 145,100 transfers, and six backups had the right sum.
- An expired certificate was renewed without a restart, and eight of the shipped alerts became active in a real Prometheus when they should.

**The fixes,** each in one run.

- Followers, standbys and files of both releases, crosswise through a roll and a finalize, gave the right rows in 17 restores and three promotions. A standby outlasted an outage, a stall, a lost target and an emptied disk.
- Three recorded histories had 66,809 calls and 49 faults, two of them through rolls to and from 0.7.0. They broke no promise but by known bugs: nine expiries while a node of 0.7.0 ran, and one cursor.
- Car, truck, foot and timetables went forward, back, forward and through finalize, with five releases. None of about 5,300 requests got a wrong answer or an error.
- Six mirrors showed about 7,300 views through pauses, kills and an upgrade, none wrong or stale. All 1,321 answers of regional services of both releases equalled Dijkstra's.

## The scripts and seeds after the fixes

On 9536cc8db, 71 of the 72 outside scripts on losses, routes and crashes held, without their controls, on a busy machine. `repeat-at-goal-expires` gave no verdict, since a leader moved under its harness.
Seeds 1800000000 to 1800002499 of the simulator all passed, and so did `./meridian demo`.
