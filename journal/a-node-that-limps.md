# Moving work off a node that limps

## Problem

50 ms of delay on one machine of twelve made every update six times staler, and status said healthy. Processor hogs on one made it two to
three times staler. Each stage of a run waits for the slowest leader. A slow *follower* costs nothing, so the leads should move and the
replicas stay.

## Options

| Option | Trouble |
|---|---|
| Let the planner weigh each node's slowness, as `Slowness` did | It sees only time spent on tasks, so neither links nor disks, and acts after 15 to 30 s. It never showed a gain on real machines, was not measured again, and went in d34d36fb. Without it, the planner's test leaves a node that is four times slower two of its four leads, not one. |
| Report symptoms to the control group, which moves the preferred leaders | Several rounds of a second each, and the slow node may lead that group. |
| Fixed thresholds | An overloaded cluster, or one that spans regions, would move everything. |
| **Each node compares itself with its partners, and hands over by itself** | The map's first replica is then not the leader, as after any failover. |

Beats carry an echo, which gives the round trip, and each node's medians. A round trip is the same from both ends, so a node is judged
by its nearer half of partners: only the slow one is far from all. For the processor it reads Linux's count of the time that its
threads wait to run, which costs the workers nothing; timing each turn would add a system call to the lone hop.

A node that has shed its work may seem well for that reason alone, so each relapse doubles its wait. A node that uses 70% of its cores
is not judged by processor or link, and is handed nothing, or overload would chase itself round the cluster.

## Result

Twelve virtual machines of 4 cores at 40,000 updates and 50,000 lookups a second, as in [the entry on silence](a-quarter-of-a-second.md).
Each figure is one second's freshness p99, in milliseconds.

| Fault on one machine | Usual | First seconds | Then |
|---|--:|---|---|
| Twelve hogs, before | 400 | 688, 1,065, 1,004 | 760 to 1,100 for as long as they ran |
| Twelve hogs | 330 | 1,056, 983, 606 | 290 to 370 |
| Twelve hogs, again | 390 | 1,359, 1,237, 737 | 325 to 515 |
| 50 ms of delay | 335 | 1,826, 1,269, 540, 544, 577 | 400 to 590, with a median of 460 |

So a delayed machine costs 1.6 times the usual after 2 s and about 1.4 times after 5 s, with single seconds above 1.5. Why some of the
cost stays was not traced. Status named the machine and its symptom each time. A slow disk was tried only in the simulator (`LimpingTest`).

After the [work on small machines](small-machines.md), eight nodes (0b547abb) had a usual figure of 215. Twelve hogs gave 436, 335 and 376, and 50 ms of delay 991, 970 and 391; both were then as usual.
A real disk held to 20 operations a second was named, and its leads handed over, in about 2 s. That run's freshness was not recorded.

At first a node had to be four times as far as its partners. Twice as far and 20 ms more also works where the usual round trip is long.

## A verdict that came and went

In two simulated storms (seeds 102001043 and 102004960 at c96b7f6b) a node gave up its leads and took them back every 10 to 30 s. In the second its round trips took 24 ms
against a limit of 24. One limit both began and ended the verdict, so any figure near it flapped. On 39 virtual machines whose hosts stole up to half of their time,
12 nodes did the same: nearly every verdict on a processor quoted 50 to 60% of waiting, against a limit of 50.

| Option | Why not |
|---|---|
| A longer first recovery | It slows every return after a real cure, and a node near the limit still flaps. |
| Recover only below half the limit | A node that is always 12 ms farther away would never lead again after one bad moment. |
| **Count the time above half the limit as a tenth** | Chosen. Both seeds now have one verdict for each slow node. |

## The pool's affinity stays

A hot partition keeps its thread unless another job has waited 2 ms. Six alternating runs on three nodes that share 8 cores gave these medians:

| | With | Without |
|---|--:|--:|
| `bench relay`, million tasks a second | 4.08 | 3.55 |
| `bench bank`, thousand transfers a second | 107 | 116 |

Relay was faster with it in five of six pairs, and by about as much as in [twelve earlier ones](cost-of-a-tiny-task.md). Bank was slower
in five of six, by less.
