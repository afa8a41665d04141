# Four times the machines

## The question for many machines

[Four times the machines gave twice the rate](small-machines.md#result), and a cold cluster fell 28 s behind. Paced runs, the journal of patches and rehearsed rules have come since.
Over half of a small machine's cost was its network and its syncs, which many nodes on one machine do not show.

1. Which rate keeps a freshness p99 of 1 s on 4 machines, and on 16?
2. How far does a cluster that has just loaded fall behind, if it gets its full load at once?

## The runs

4b6fc1ee, with a patch that printed the coordinator's steps. Each node had a virtual machine of 2 cores, with TLS, three replicas, four partitions and 0.8 million edges.
There were 1,000 lookups a second. Four nodes had two regional services and one driver, and sixteen had eight and four, each on 8 cores.
Each row is one run of 35 s on warm processes, in the order shown. Each checked 22 to 24 answers, and all were exact. Delays are in ms.

| Nodes | Regions | Updates a second | Freshness p50 | p99 | Acknowledgement p99 | Rows refused |
|--:|--:|--:|--:|--:|--:|--:|
| 4 | 2 | 150,000 | 387 | 688 | 48 | 0 |
| | | 200,000 | 408 | 631 | 56 | 0 |
| | | 250,000 | 434 | 901 | 82 | 0 |
| | | **300,000** | 520 | 815 | 84 | 0 |
| | | 350,000 | 1,860 | 4,424 | 2,654 | 1.0% |
| | | 400,000 | 909 | 1,483 | 145 | 0 |
| 16 | 8 | **600,000** | 619 | 889 | 164 | 0 |
| | | 750,000 | 6,849 | 10,486 | | 1.7% |
| | | 900,000 | 1,499 | 6,062 | | 2.4% |
| 16, on other machines | 4 | 600,000 | 848 | 1,360 | 144 | 0 |
| | | 750,000 | 1,368 | 2,490 | 401 | 0 |
| | | 900,000 | 2,343 | 5,636 | | 11% |

**Both sizes take half as much again as before, so four times the machines still give twice the rate at best, and not three times.**

## What stops it

The first guess was a service. One of the eight lost 35 to 63% of its time to its host in both failed runs, it had no twin, and every request waits for every region's verdict.
So the last three rows have two services for each region. That cut the median acknowledgement at 750,000 from 5.4 s to 97 ms, and did not raise the rate. **The guess explained the collapse, but not the limit.**

| Mean length of a run's part, ms | Doors | Leaves | The four upper stages | Nodes' busy time |
|---|--:|--:|--:|--:|
| 4 nodes at 300,000 | 50 | 148 | 137 | 59 to 80% |
| 16 at 600,000 | 99 | 129 | 183 | 35 to 55% |
| 16 at 900,000 | 311 | 339 | 252 | 30 to 54% |
| 16 others at 600,000 | 75 | 254 | 265 | |

Four nodes run out of processors, and sixteen do not. Each stage waits for its slowest leader, and leads are spread by count, not by speed.
In a sample of 12 s under overload, one machine had 3% idle time, with 28% stolen and a compiler thread at work, while the other fifteen had 46 to 76%.
Every request also goes through every door, so a door's count of writes follows the whole rate, however many nodes there are. The shares of these two causes were not separated.

Leads in proportion to a node's speed, and requests that are merged before the doors, were not built.

## A cold cluster

These got their full load in their first second after the load of the graph, for 60 s.

| Nodes | Updates a second | Worst freshness | Rows refused with 429 | Freshness is near 1 s after |
|--:|--:|--:|--:|--:|
| 4 | 200,000 | 6.0 s | 3.0% | 33 s |
| 16 | 600,000 | 4.4 s | 1.6% | 28 s |

A cold cluster now refuses what it cannot carry, where 64 machines once fell 28 s behind. It still needs half a minute.
