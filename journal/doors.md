# Doors that take all traffic

## The problem

A request of 200 rows names some 25 leaves, so on many machines it is 25 keyed writes to as many partitions. Every leaf's partition then logs an entry
for each rest of 16 ms, with three syncs and four frames, whether or not a run is due. On 64 machines at 900,000 updates a second a node sent 3,300 packets a second.
Making the client and the leaders wait longer for each other shortened runs, which showed that taking rows in cost as much as the waiting saved.

## The two designs

- **Direct** (7df82f70): leaves are in tier 0 and take their own rows.
- **Doors** (18d99832): a first tier with a sixteenth of the partitions takes all rows, as one `Delivery` for each of twelve doors. A rule passes them on once in a run.
  A leaf then logs only its run, and a request touches at most twelve partitions. The price is a stage more.

A door is a function of the cell alone, so an edge's rows keep their order through a restore on other partitions too. The rule takes one delivery at a time, in order.
Gathering them would have needed a limit on a door's backlog, or the task could grow large enough to be parked.

The check of an idempotency key was hashed over all partitions, so it still made every leaf log. In a space that was made with tiers it now lies in tier 0.

## Figures

Virtual machines with TLS, one run each. Delays are milliseconds. *Usual p99* is the median of each second's freshness p99, which a stall of the machines' hosts does not move.

| | Freshness p50 | Usual p99 | Acknowledgement p50 | A node's cores | Its packets a second |
|---|--:|--:|--:|--:|--:|
| **16 machines of 2 cores, 400,000 a second** | | | | | |
| direct | 770 | 968 | 107 | | |
| doors, with an eighth of the partitions | 705 | 892 | 71 | | |
| **64 machines of 2 cores, 900,000 a second** | | | | | |
| direct | 778 | 1,062 | 92 | 1.21 | 3,330 |
| doors | 770 | 1,019 | 64 | 1.11 | 2,740 |
| doors, and keys checked in tier 0 | in the same run | 897 | | 1.06 | 2,640 |
| **1,000 nodes on 30 machines of 8 cores, 1,000 a second** | | | | | |
| direct, under churn | 684 | 884 | 41 | | |
| doors, with no fault | 782 | 942 | 40 | | |
| no tiers, under churn | 832 | about 1,050 | 31 | | |

Cores and packets are means of six nodes. Each pair ran on the same machines, one after the other, but the later build of the first two pairs also had other changes
from the same hour. So the gain in freshness is weak evidence; that in packets and acknowledgements is clear. Among 1,000 nodes the coordinator's own
record of a run's stages added up to 560 ms with doors, and 370 without.

## Decision

Doors are the default for 64 to 256 partitions, and not above: where few rows come, there is nothing for them to gather. Both programs stay. A graph of six tiers has none, since its chain is
long already; that was not measured. Nor was a light load on 16 to 64 machines, where doors probably cost their stage too.

## Later: doors on small clusters, and for existing spaces

Once [runs were paced](paced-runs.md), one door paid on three nodes too, and that file has the figures. Doors are now the default from 12 partitions.

A space's tiers are fixed, so one that was made without gains four *in place*, by `load --replace --tiers`. The hard part is order: a row that passes a door reaches its cell
after a later row that another service wrote directly in the same run. So all services must change their way at one moment.

| Option | Result |
|---|---|
| Each service changes when it sees the new rules | Loses the order. |
| Fence direct writes by the program's revision | A repeat under an idempotency key would then have other tuples than its first attempt. Not built. |
| A row for each map says that it has doors | Built, and the tests passed but one. Origins are hashed into the first eighth of the partitions, which a tier of doors does not cover, so their rule was parked. Their keys are computed where no row can be read. |
| **The map's number says it** | Chosen. Such a space numbers its maps from 2^30. The switch of maps already separates old rows from new, keys already name the map, and origins of those maps lie in the first 32nd. |

A space that already has three tiers cannot gain doors.

## The wrong guess

Doors were expected to help most among 1,000 idle partitions, by letting leaves sleep. But a partition of a later tier [still logs each run](what-a-stage-waits-for.md), so nothing slept.
