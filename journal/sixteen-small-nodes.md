# Sixteen small nodes

**The target of three times four nodes' rate is missed.** With a freshness p99 of 1 s, four nodes carried up to 350,000 updates a second, and sixteen 600,000. The doors are not what stops them.

## The question for many machines

[Four times the machines gave twice the rate](four-times-the-machines.md), in a layout that has [since changed](a-layout-for-each-graph.md). The doors were the suspect, but their share was never separated from that of slow machines.
Over half of a small machine's cost is its network, which one machine does not show.

1. Which rate keeps a freshness p99 of 1 s on 4 nodes of 2 cores now, and which on 16?
2. Just above that rate, which phase grows on 16, and is it computing, sending or waiting?

## The runs

Each node had a virtual machine of 2 cores, with TLS, three replicas, four partitions and 0.8 million edges. There were 1,000 lookups a second, and no answers were checked.
Each series had machines of its own, so **series cannot be compared.** A cell has the freshness p50 / p99 in ms of each run at that rate, in their order. A star marks refused rows.

| Thousands a second | A: 7e23dc73, 25 s | B: with practice and a pace of 400 ms, 35 s | C: with [ranks](who-goes-first.md), 35 s |
|---|---|---|---|
| **4 nodes:** 200 | | **598 / 897** | |
| 250 | | **573 / 897**; 549 / 1,335 | 782 / 1,376; 713 / 1,098; **606 / 999** |
| 300 | 971 / 3,310* | 762 / 1,778; 647 / 1,040 | 983 / 2,089; 909 / 1,450; **582 / 836** |
| 350 | | 860 / 1,819; **565 / 905** | 1,008 / 2,015; 893 / 1,294 |
| 400 | 1,327 / 2,146 | 950 / 2,212 | 1,409 / 2,196 |
| 500 | 1,262 / 2,130 | | |
| 600 | 2,310 / 5,112* | | |
| **16 nodes:** 600 | 651 / 2,228 | **561 / 799** | |
| 700 | | | 819 / 5,145* |
| 750 | | | 672 / 1,098; 725 / 1,483 |
| 800 | 1,098 / 3,277* | 803 / 1,303; 639 / 1,344 | |
| 900 | | 660 / 1,319 | 963 / 2,851*; 881 / 2,048; 1,090 / 1,958 |
| 1,000 to 1,100 | 1,638 / 4,145* | 655 / 1,098 | 1,016 / 1,753; 868 / 2,933* |
| 1,200 | 1,081 / 2,458 | 1,868 / 5,276* | |
| 1,300 to 1,400 | | 1,081 / 1,638 | 4,227 / 7,602* |

The same rate passes and fails on the same machines, as their hosts take 4 to 16% of the time on average and up to half of one machine's. Sixteen nodes had eight services in A, and four in B and C.
The refusals at 1,200 in B and 1,300 in C came with services that fell behind.

**The medians scale:** in B, sixteen nodes at 1,000,000 were as fresh as four at 300,000, and at 1,400,000 they refused nothing. The tails do not, since four times the machines meet four times the thefts.

## The table

Series B, sixteen nodes at 1,000,000 a second. Times are means in ms from a phase's opening, and shares are of the time up to the 90%.

| Phase | Machines | Half | 90% | Last | Computing | Sending | Disk | Waiting: a core | its input | others | Why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Until the run is cut | | | | 205 | | | | | | 100% | The pace of 400 ms |
| Three doors | 4 | 50 | 63 | 63 | 22% | 24% | 1% | 13% | 9% | 31% | Busy cores 57%, its commit 15% |
| Subtrees | 14 | 87 | 136 | 169 | 21% | 5% | 0% | 33% | 5% | 35% | Busy cores 93% |
| Tier 2 | 8 | 23 | 46 | 46 | 20% | 16% | 1% | 15% | 5% | 42% | Busy cores 72% |
| Tier 3 | 5 | 25 | 36 | 36 | 26% | 26% | 1% | 14% | 6% | 28% | Busy cores 68% |
| Tier 4 | 2 | 41 | 54 | 54 | 26% | 24% | 1% | 30% | 7% | 12% | Busy cores 44%, more work 32% |
| The root | 1 | 17 | 17 | 17 | 30% | 47% | 4% | 9% | 11% | 0% | |
| Services show the run | 4 | 35 | 52 | 52 | | | | | | | |
| **Freshness, the mean** | | | | **648** | | | | | | | **The limit is about 110.** |

Freshness was 655 ms at the median and 1,098 at p99, and acknowledgements took 34 and 219. **The limit:** a run's batches used 1.4 core-seconds, which is 44 ms on 32 cores. Add half of that as the wait for a run, six hops and commits, and the services' step.

## What stands in the way

1. **Not the doors.** They take 63 of a run's 391 ms, and grew to 100 at 1,200,000 in A.
2. **Subtrees come all at once, on unequal nodes.** Their 1,165 ms of work would take 36 on 32 cores, and take 169. Only 13 or 14 nodes lead any, and the last partition waits 108 ms for a thread or a core. The machines are half idle over a run.
3. **Handovers under load take 400 to 800 ms,** and several came in most runs of 35 s. One is enough to miss a p99. At a door that was [the index of keys](a-doors-first-answer.md), in half of the cases.
   In the rest, and at subtrees, the time passes before the new leader's first batch. Giving it [the first rank](who-goes-first.md) did not end that, and it is not traced.
4. **The pace takes 400 ms of the second,** where runs could be 210 apart. A shorter one was not tried.
