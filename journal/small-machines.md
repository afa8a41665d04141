# Fewer packets for small machines

## The problem

Meridian was to take 200,000, 400,000 and 900,000 updates a second on 4, 16 and 64 machines of 2 cores, at a freshness p99 of 1 s.
With [tiers](runs-in-tiers.md) it took 2 to 3 s. **A usual second now meets the limit on all three, and a whole run still misses it.**

All figures are from virtual machines with TLS and three replicas, whose speeds differed by up to four times. Delays are milliseconds.
*Usual p99* is the median of each second's freshness p99.

## Profile and roofline

A warm node of 16, at 400,000 a second, before these changes. Its share was 25,000 updates a second.

| | % of a core | µs an update |
|---|--:|--:|
| Rules | 20 | 8 |
| Applying entries | 11 | 4 |
| The rest of the workers | 22 | 9 |
| The loop and the sockets' readers | 22 | 9 |
| Syncing the log | 10 | 4 |
| Collector, compiler and checkpoints | 14 | 6 |
| The virtual machine's network, for 2,700 packets and 13 MB a second each way | 45 to 50 | 19 |

Rules and applying alone would allow 160,000 a second on such a machine; everything together allows 34,000. So the aim leaves a
machine three quarters busy, and there a stage with 5 ms of work took 20 to 60. Packets and syncs are over half of the cost, and come by the entry, not by the update.

## Each change by itself

Two runs differ by more than most changes do. So a trial build switched one setting every 6 s within a run, and packets were counted for each setting. Those switches were not committed.

| 4 machines, 200,000 a second | Packets | |
|---|--:|---|
| A flush's TLS records go in one write (b1bcbf08) | −21% | kept |
| A stage's batches share entries for up to 48 ms, unless a client waits (d3e129c4, 342364e7) | −17% | kept; 18% fewer syncs, and a usual p99 of 837 for 1,089 in one run |
| A commit notice waits 50 ms for an entry to ride on (d3e129c4) | −6.5% | kept |
| Leaders rest for 64 ms, not 16 | −13% | not kept: acknowledgements come later |
| Delayed TCP acknowledgements | 0 to −5% | not kept |
| Later acknowledgements on channels | −2% | not kept |
| No `Gathering` | +17% | it stays: the usual p99 was 1,818 for about 1,200 |

| 64 machines, 900,000 a second | A node's cores | Its packets a second | |
|---|--:|--:|---|
| All the changes but doors | 1.21 | 3,330 | |
| Nodes that share no group beat every 200 ms, as before afd81658 | 1.28 | 3,620 | |
| No `Convoy` | 1.35 | 3,710 | it stays: a service also sent 25,900 packets for 16,600 |
| `Convoy` waits 30 ms | 1.15 | 3,080 | not kept; this led to [doors](doors.md) |
| The second follower gets its entries lazily | 1.22 | 2,870 | not kept: no fresher |

A heap's first touch was dear there. Young pauses took 60 to 200 ms for two minutes, and about 20 once a node that has a small machine to itself
touched its heap at the start (ee15a9cb). Reusing TLS's buffers (aee3821b) has no figure of its own.

These gained nothing: workers of lower priority, running woken leaders first (958 for 940), and ZGC, which took 5 GB. ParallelGC was worse.
Other placements and other numbers of partitions were not tried.

## Faults that only 64 machines showed

- The coordinator's node was the busiest of many busy ones, so it was [taken to limp](a-node-that-limps.md), and so was each successor, every 20 s. A node must now wait four times as long for a processor as its partners (8f7a58ed).
- Regional services refused 1.6% of the updates, because their drafts used up the room for new edges (aea0531f).

## Result

`meridian bench --rate R --timeline` on 3e9621ef, with about 0.8 million edges a machine, 1,000 lookups a second, and services and driver on other machines.
The first four rows are 120 s after 75 s of warming up, each pair in turn on the same machines. Each row is one run.

| Machines | Updates a second | | Freshness p50 | p99 | Usual p99 | Notes |
|--:|--:|---|--:|--:|--:|---|
| 4 | 200,000 | 0.2.0 | 1,049 | 1,565 | 1,339 | |
| | | now | 680 | 1,679 | 917 | the first 8 s had a backlog from warming up |
| 16 | 400,000 | 0.2.0 | 1,237 | 1,810 | 1,519 | |
| | | now | 442 | 2,130 | 589 | the first 4 s had one, with 1,600 rows refused; no later second was over 892 |
| 64 | 900,000 | now, cold | 2,703 | 28,049 | | a backlog lasted to second 65, with 216 lookups refused; then 650 to 1,212 |
| | | now, warm, 50 s | 606 | 1,229 | 770 | nothing refused; acknowledgements 56 and 475; answers not checked |

The other runs had 12 or 24 answers checked, and all were exact. One further run was discarded: it reused a graph that earlier traffic had changed, and its checker reported wrong answers. 0.2.0 was not run again on 64 machines, where it [had 3,506](runs-in-tiers.md) and refused 17%.
An earlier build had 610 and 983 on 4 machines for 100 s.

**Over a whole run the p99 is worse than 0.2.0's,** since a cold cluster at full load falls behind and needs over a minute to catch up. Why 0.2.0 had caught up by then was not traced.

**The main job** ran on ten nodes of 4 cores with 50 million edges, and seven regional services and three drivers of 8 cores. At 100,000 updates and 125,000 lookups a second for 120 s,
freshness was 412 and 766 (p50 and p99), acknowledgements 58 and **170**, and lookups 8 and **61**. Nothing failed, and 12 checked answers were exact.
At twice that rate the first driver saturated, and the run was given up. No high rate was run for the job's 10 minutes.

## 1,000 nodes

Thirty machines of 8 cores, heaps of 434 MB, 50 million edges, and 1,000 updates a second for 200 s, on a build from just before doors.
Each of three rounds killed four nodes, added five and drained four, and one whole machine was paused.

| | Freshness p50 | p99 | Worst | Usual p99 |
|---|--:|--:|--:|--:|
| Tiers | 684 | 3,047 | 3,818 | 884 |
| No tiers | 832 | 4,358 | | about 1,050 |
| 0.2.0, on [other machines](thirty-machines.md) | 350 | 1,400 | 4,400 | |

With tiers no request failed, and 48 checked answers were exact. **The p99 misses 1 s, and both it and the median are twice 0.2.0's.** A kill cost 1.0 to 1.3 s and the paused machine 2.8 s.
The other long waits followed joins and drains, and were not traced. A machine was using 4.5 cores and sending 15,000 packets a second.
A beat of 600 ms between nodes that share no group saved 15% of the processor time. It was not kept, since those links carry the relays, whose loss it would hide for longer.
