# Leads and patience follow a machine's real speed

## The problem

At two billion edges, hosts stole up to half of some machines' time, and those kept their leads. A node had to be twice as slow to give them up, and it read only waits inside the guest.
Every run waits for its slowest leader.

## What a handover costs

Six nodes of two cores behind links of about 1 ms each way, 10 million edges, 60,000 updates a second, and a service attached. A trial build made each node in turn hand over all that it led, every 5 s.

| | Median | p90 | Worst of 73 |
|---|--:|--:|--:|
| From the last call that the old leader admits to the first that the new one does | 16 ms | 32 | 46 |
| Then making the leader's state | 0.9 ms | | 10 |

With those 73 handovers in 40 s, freshness p99 was 619 ms and acknowledgements 81; in the 20 s before, with none, 643 and 99. So nothing needed mending.
Every node there already ran every rule. A follower that has never run a rule was not measured here; [a joining node's](a-node-that-joins.md) first turns took up to 0.4 s.

## Measuring stolen time

| Source | Sees | Misses |
|---|---|---|
| Linux's waits for each thread, as before | Other processes in the guest | The host, and a stopped process |
| Lateness of the 50 ms tick, as before | Long pauses | Short stops: losing 36% in stops of 5 ms makes a tick 1.8 ms late, or 4% |
| `/proc/stat` | An honest host | Signals, and hosts that hide it |
| **A thread that tries to wake at 100 fixed instants a second** | Any stop over 0.7 ms | Nothing that was tried |

The share of instants missed estimates the share of time lost, whatever the stops' length. A node takes the larger of the last two. The thread subtracts its own waits for a core and skips collections, since those would move with the leads.
A node that lost 36% read 25 to 45%, and the others 0 to 6%.

Stolen time and waits cannot be one figure. On two cores at a quarter of full load, threads already wait 70 to 100% of their running time for each other, so a loss of 36% vanishes in the product. Beats therefore gained a field, and the gauge is off until `cluster finalize`.

A wrong guess: the margin for stolen time first grew with the node's own waits. But each SIGCONT wakes every thread at once, the node read waits of 800%, and its margin hid the theft.

Another: `/proc/stat`'s figure was first taken as a share of the time that cores were wanted. On 48 idle virtual machines, each waking of a core counts as stolen. They read 15 to 77%, and 44 were called slow within six minutes.
It is now a share of all the cores' time, which was 0 to 15% there, and an idle node reports none. That has not been tried on such machines.

## The verdict

These are from a model of two billion edges at 400,000 updates a second, with eight seeds. Differences under a fifth mean little.

| Rule | Freshness p99, ms | Handovers a minute |
|---|--:|--:|
| As before | 1,730 | 12 |
| Each lead goes at once to its fastest replica | 1,159 | 55 |
| The node's verdict, after 1.5 s, as for other gauges | 1,416 | 30 |
| **After 1 s** | 1,295 | 37 |
| After 1 s, and back after 5 s in place of 10 | 1,269 | 45 |
| After 0.5 s | 1,175 | 67 |

Half a second was built first. When all six simulated nodes began to lose time together, three called themselves slow before the others had spoken.
One verdict for all gauges keeps one path for status, readers and relays. Each gauge is now a margin and a factor, in place of seven constants and a second rule for followers that limp too.

## On real processes

The aim was that one node of six which loses 36% of its time raises freshness p99 by at most a quarter, and leaves acknowledgements under 100 ms. **That held in some runs only, and no run showed a gain.** Figures are p99s in ms, sound and then robbed.

| 20 million edges, 80,000 updates a second, stops of 5 ms, 30 s each | Freshness | Acknowledgements |
|---|---|---|
| Before | 631, 610; 520, 778; 479, 578 | 74, 69; 66, 76; 59, 72 |
| Now | 590, 1,253; 504, 717; 481, 578 | 98, 83; 64, 130; 63, 86 |

`tools/stolen-time.sh` ran both at once, on the halves of one machine. The medians rose by 2 to 5%. But the old build gave up its leads too: on two cores, the threads that each SIGCONT wakes wait long enough for the old limit.
So this rig does not tell the two apart, as it did on three cores under a heavier load. The two runs that miss were those in which the machine's own host kept its cores waiting for 16 and 24 s, against 2 s in the third. Their spikes were not traced.

With stops of 15 ms, 10 million edges and 60,000 updates a second, phases of 25 s on one cluster gave 635, **594**, 518 and **541** for freshness, the robbed ones in bold. Acknowledgements took 89, **94**, 61 and **70**. The old build was not run so.

## A node that limps stands last

`LostMachineTest` lost 0.3 s in one seed: the node that won partition 0's election limped, and handed the lead on at its next checkup. With verdicts now common, such a node lets the other voters stand first.

## Sound nodes that limped in the simulator

Ten of 40 seeds had one. A simulated clock leaps by up to 0.3 ms whenever a worker reads it, so the busiest node's ran up to three times too fast, and it saw late ticks and long round trips. With true clocks none of the eight that the test tries limps.

## Starved nodes

84 nodes of 220 MB took a write of 100 jobs twice a second, and a write of one job each second. They had five cores for 40 s, and then one for 60 s. That load needs nearly five cores, a quarter of them for compiling.

**Why they took each other for slow.** A node that ran for less than 5% of a core reported no waits at all. On one core each ran for about 1%, so those that waited sixty times as long as they ran stood beside partners that seemed idle. The figure now has no such step.

**One factor.** The waits that a node shares with most of its partners give a factor, by which its tick, its replicas' timers and its partitions' repeated questions slow down. Beats already promised the next one, so no format changed.

| Each row adds to the last; one run each | Called slow | Links given up | Single writes that failed | Single writes saved in each 10 s on one core | Wide writes saved there, of 20 |
|---|--:|--:|--:|---|---|
| 0.6.0 | 205 | 289 | 6 of 120 | 4, 4, 8, 7, 3, 6 | 2, 1, 0, 0, 0, 0 |
| The figure without its step; beats and timers up to ten times slower | 27 | 387 | 2 | not counted | |
| The client's patience, pokes and probes; an idle meter rests | 7 | 534 | 0 | not counted | |
| Up to twenty times slower, and [admission by delay](admission-by-delay.md) | 3 | 114 | 0 | 6, 10, 10, 13, 9, 10 | 7, 4, 1, 0, 0, 0 |

**Wide writes still fail.** One needs about 58 leaders to commit within 10 s. Each node gets 12 ms of the core in a second, so a collection of 30 ms stops it for 2.5 s, and some leader is nearly always in one or behind its own work.
The core went to the loops (37%), workers (26%), compilers (16%) and collectors (7%). The "five idle cores" of that cluster are likewise its cold code at work: 1,000 tasks a second took over four cores throughout.

What failed on the way:

- When the tick became shorter, the last long one was counted as silence against the new, short patience. The simulator showed six elections as the cores came back.
- The client first went by the quicker of a node's last two answers. Starved nodes answer some calls at once, so it never slowed down, and dialled 4,062 times in a simulated minute. By the second slowest recent ping it dials under 20 times.
- The meter's wakings cost 0.2 of a core among 84 nodes, and 0.07 of the one core. It now rests while a process is idle and loses nothing, which leaves 0.01.

Handovers were not paced. They came from false verdicts, and leads that move together stop a run once in place of several times.

**Not done.** The JVM's compilers are not fitted to the cores that a node gets. A thread's priority cannot be raised again without privileges, and a method that was kept from the optimizing compiler stays so, so either would outlast the famine.
The main job was not run at 160,000 with each node dying in turn. The outside check, on five cores that other work also used, did not get past its first loads: a partition's program took longer to arrive than the loader waits.
On five cores of its own it ran for 450 s and was cut off before its verdicts, so `progress` is unproven. Nodes called themselves slow 4 times, where 0.6.0's had 24 in a run of another length, and the aim is 2. The cluster was healthy again only 164 s after a kill.

**A silent node on a sound cluster.** One node of six was stopped for 2 s, at 20,000 updates a second on a million edges. The worst freshness was 655, 481 and 594 ms before all this, and 590, 582 and 610 after.
