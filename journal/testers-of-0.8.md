# The testers of 0.8.0

Each tester was a model that had written none of the code. It got the promises and the list of known bugs, and counted a find only if it showed on real processes, repeated, and passed with its trigger left out.
A find that is mended has a file in [bugs](bugs), and the others are [open](open-bugs.md). What they had no time for is in [the leads](leads.md#the-testers-of-080).

| Part | Build | Minutes | Finds | Kinds |
|---|---|--:|--:|---|
| The core | 0.7.0 | 45 | 7 | Five stop work beside a lost partition, and two break the limit on a task's time. |
| Clients and connectors | 0.7.0 | 40 | 8 | Two losses, a wrong answer, two crashes and three that stop work. All but one are in the Kafka connectors. |
| The operator's tools | 0.7.0 | 41 | 8 | Five losses, two wrong answers and a minor one. Four are in the standby. |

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
