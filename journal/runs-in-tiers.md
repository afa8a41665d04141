# Letting runs overlap

## The problem

A run is a chain of barriers, one for each stage, and the next run starts when the last has ended. An update waits for the run
under way and then for its own, so its freshness is up to twice the chain. On 64 machines the upper stages of 50 million edges hold
26 ms of rule time and took 290 ms, while the leaves' machines stood idle. 0.2.0 took under 100,000 updates a second at a
freshness p99 of 1 s on 4, 16 and 64 machines alike. The aim was 200,000, 400,000 and 900,000. **Tiers alone missed it.** [Later work](small-machines.md) came closer.

## What was built

A program divides its partitions into tiers, and work flows only towards later ones. One coordinator keeps a phase for each tier. A
tier admits run *v* when the tier before has ended it, and tier 0 meanwhile cuts the next. The serial order is by run, and then by
tier, so the five promises read as before.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who coordinates? | One logged `Standing` with a phase for each tier. | A coordinator for each tier. Deploys, pauses and backups would need a second protocol to stop them all at one run. |
| How does a later tier know that it has all its input? | The sums of hashes that already find the end of a stage, kept apart for chunks that cross tiers. | Counts for each pair of partitions, which grow with the square of their number. |
| Where does an early chunk wait? | In the inbox, logged and acknowledged. | Unacknowledged in memory. Its sender could not be quiet, so its run could not end, and the receiver waits for just that: a deadlock. |
| How is a write to a later tier stamped? | By its own partition, with the next run that it has not entered. It may get an earlier run than a write that tier 0 acknowledged before it. | Booking a run with the coordinator, a round trip and a commit more for each batch. Or doors in tier 0 that forward the rows, a stage more. Booking was not built; [doors were, later](doors.md), and are the default for 64 to 256 partitions. |
| When can a run be read? | It is announced when its end is logged. A read that comes early waits at its replica ([pushing-changes.md](pushing-changes.md)). | A manifest of log indexes. With pushed changes a service shows a run 15 ms after its announcement, which is all that a manifest could save. |
| A map release moves traffic between any two cells. How? | *Joint* runs, in which all tiers work as one, while a table that the program names has a row. | A second space and a copy, which needs a moment when traffic goes to neither or both. |

The second and third choices were later reversed, and the fifth in part: see [what a stage waits for](what-a-stage-waits-for.md).

Two things were given up. An idle partition of a later tier still logs every run. And a space's tiers are fixed when it is created, so
a space stored by 0.2.0 needed [tiers of another kind](gaining-tiers.md).

## Figures

Virtual machines of 2 cores, with TLS and three replicas, services and the driver on other machines, 1,000 lookups a second, and 25 s
at each rate. Each cell is freshness p50 / p99 in ms, one run. A packet between these machines costs about 0.3 ms of processor, and
their speed drifts. Every checked answer was exact, but only a dozen were checked in each run.

| 4 machines | 200,000 a second | 100,000 |
|---|---|---|
| 0.2.0 | 1,097 / 1,712 | 831 / 1,130 |
| no tiers | 1,359 / 2,048; 1,327 / 1,982 | 827 / 1,204; 651 / 917 |
| two tiers | 1,556 / 2,228 | 794 / 1,204 |
| three tiers | 1,589 / 2,457; 1,843 / 2,818 | 905 / 1,318; 1,187 / 1,515 |

| 16 machines, 12.6 million edges | 400,000 a second | 200,000 |
|---|---|---|
| 0.2.0 | 1,450 / 2,146 | 1,073 / 1,450 |
| no tiers | 1,572 / 2,359; 1,269 / 2,048; 1,359 / 1,998 | 950 / 1,777; 954 / 1,400; 1,044 / 1,548 |
| no tiers, 32 partitions | 1,146 / 1,581 | 1,015 / 1,941 |
| two tiers | 1,458 / 2,146; 1,269 / 1,728 | 942 / 1,548; 958 / 1,327 |
| three tiers | 1,474 / 1,998; 1,425 / 1,835 | 991 / 1,278; 974 / 1,343 |

One run of 200 s in three tiers, at 200,000 on 16 machines, had a second's p99 of 1.3 to 3.1 s for the first 32 s, with 0.16% of the updates refused,
and 0.8 to 1.4 s from then on. So short runs on these machines measure the compiler as much as the design.

| 64 machines, 50 million edges, 8 services | 200,000 a second | 400,000 | 900,000 |
|---|---|---|---|
| tiers of 11, 3 and 2 parts, cuts spaced by a third of a run | 1,352 / 2,605 | 1,819 / 2,654; 1,688 / 2,376 | 2,490 / 3,146, 4.8% refused |
| the same build, no tiers | 1,237 / 1,770 | 1,417 / 1,966; 1,327 / 2,327, 0.8% refused | 2,277 / 3,899, 5.8% refused |
| tiers of 11, 4 and 1, cuts spaced by the slowest (ef97c3fb) | 1,098 / 1,655; 1,360 / 3,441 | 1,286 / 3,031, 1.3% refused | 1,950 / 2,900, 0.6% refused |
| the same build, no tiers | 1,622 / 3,359; 1,434 / 3,097 | 2,146 / 3,228, 2.2% refused | 2,228 / 3,179, 3.7% refused |
| 0.2.0 | 1,540 / 2,277; 1,057 / 1,401 | 2,040 / 2,753 | 2,572 / 3,506, 17% refused |

The rows are in the order of their runs. The services held a region each, except 0.2.0's. During the last three rows another large cluster was loading and serving, perhaps
on the same hosts, and two rows without tiers differ by as much as any two others.

So the evidence is weak. With the final spacing, tiers had the lower median in all four pairs, and they refuse far less at 900,000, which is why they are the default
from 16 nodes. **No gain in the p99 over 0.2.0 is shown at 200,000 or 400,000,** and 0.2.0's last run, at 200,000, was the best of all. The spacing and the shares
changed together, so neither has a figure of its own.

## What remains, by the profile

On 64 machines at 400,000 updates a second, in the first of those rows:

- The median partition finished stage 0 in 30 ms, and the slowest in over 150. Every stage waits for the slowest of its tier, and tiers do not change that.
- A node sent 3 MB and 3,070 packets a second and was 70% busy. With no traffic it sent 714 packets and was 23% busy. So a third of
  the work is there without any load, and most of the rest is packets, not rules. Fewer partitions helped as much as tiers did on 16 machines.
- The last tier, with four stages, took 400 ms, and runs queued in front of it.

Slowing the beats between nodes that share no group would cut 315 of a node's packets a second to 63. It was left out at first, because it
lengthened one failover test's stall past its bound, and came [later](small-machines.md) for meshes of 15 to 80 nodes.

The next things to try are a stage that starts for a cell when its own children have ended, with no barrier; one packet for each pair of
nodes and tick; and machines whose packets cost less.

## Wrong guesses and faults

- **A third of a run is the wrong spacing** unless the tiers take equally long. Runs queued in front of the slowest, where a row gets older and is folded
  with no others. `Spacing` now cuts no faster than the slowest later tier.
- **Tiers were first the default from four nodes.** There they lose: the machines have no idle time for a second run to fill, and more runs cost more.
- **Opening tier *t* at stage *t*** gave a wrong count in 8 seeds of 40 for a program with stage 0 in a later tier. A reader of the code found
  it, not the simulator. Each tier now counts its own stages from 0.
- **The trace checker ordered tasks by time,** and simulator seed 372 showed that with runs overlapping it must order them by run and tier first.
- **A layout of tiers that made no sense crashed the nodes** that were told it, until 79f270cd.
