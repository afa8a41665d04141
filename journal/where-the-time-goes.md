# Where the time goes

## The question for many machines

[At ten times the load](two-billion-edges-within-limits.md#ten-times-the-load-for-ten-minutes), two billion edges were 3 s stale on machines that were over half idle. That build printed nothing, so every
account of it since is a model's. One machine cannot repeat the run, since its tuples take 185 GB.

1. In each stage, when have half, 90% and all of the machines finished, and what did they do until then?
2. Why is the last one last: stolen time, more work, a fault, or waiting?
3. Does stolen time move within seconds or minutes? Handing leads to quicker machines helps only in the second case.
4. What sets the lookups' p99 of 44 ms?

The run keeps that one's machines, so that the two can be compared. Memory sets the number of nodes, and fewer services would be so busy that they answered the last question themselves.

## How it is measured

The earlier runs patched the coordinator to print its steps. That gave a stage's length, and nothing of who was late or why.

| Option | Verdict |
|---|---|
| Histograms only | Kept for operators, as `stage_seconds`. A histogram cannot say who was last in one run, or what that machine was losing then. |
| Each leader's times in its report | A new field on the wire, gated by a level, for something that only a benchmark reads. |
| Flight Recorder events | Not built. Its files need a reader in Java, and the tables also need `/proc` and a common clock. |
| **Lines in a file for each process, joined afterwards** | Chosen. No format changes, and without the variable a batch pays one test for null. |

The machines' clocks differ by milliseconds, which is a stage's whole opening. So each machine asks an idle one the time 25 times a second, and takes its lead from the quickest answer in each 10 s.
Those round trips turned out to explain the lookups too. [The manual](../docs/internals/where-the-time-goes.md) defines the columns.

## The first table

f833632f, on `generated:2000000000:58` (1,988,989,449 edges) with TLS, three replicas and 256 partitions. **This is the full size:** 400,000 updates and 500,000 lookups a second for 600 s, on 42 nodes of 5 cores
and 57 services of 8 in 19 regions, with 24 drivers. One node was cut off and killed at 212 s, and another joined at 412. No request failed,
and all 1,672 checked answers were exact, 44 of them across the country. The run cost 301 core-hours.
The machines were virtual, their speeds vary, and their traffic goes through tunnels that take about 1.3 of a service's cores.

Times are in ms. A phase's are means from its opening, and the shares are of the time up to the 90%, for the machines that had finished by then.

| Phase | Machines | Half | 90% | Last | Computing | Sending | Disk | Waiting: a core | its input | others | Why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Until the run is cut | | | | 230 | | | | | | 100% | Runs keep 1.25 times the slowest tier apart. |
| Doors | 15 | 12 | 49 | 67 | 4% | 13% | 1% | 1% | 15% | 66% | Three doors have all the work; their commits 49% |
| Levels 0 to 2 | 39 | 55 | 84 | 136 | 33% | 8% | 1% | 18% | 7% | 34% | Busy cores 56%, stolen time 30% |
| Level 3 | 30 | 31 | 47 | 73 | 40% | 12% | 1% | 6% | 8% | 33% | Stolen time 43%, busy cores 17% |
| Level 4 | 30 | 41 | 60 | 88 | 42% | 15% | 1% | 5% | 5% | 33% | Stolen time 47%, slower tasks 20% |
| Level 5 | 26 | 73 | 104 | 134 | 51% | 9% | 1% | 6% | 4% | 31% | More work 29%, stolen time 25% |
| Level 6 | 26 | 51 | 75 | 100 | 41% | 15% | 1% | 5% | 5% | 33% | Stolen time 22%, busy cores 22%, more work 18% |
| Level 7 | 17 | 58 | 92 | 113 | 38% | 14% | 1% | 4% | 4% | 39% | More work 44%, its commit 16% |
| Level 8 | 8 | 76 | 136 | 137 | 40% | 13% | 0% | 4% | 4% | 38% | More work 76% |
| Level 9 | 5 | 114 | 162 | 162 | 43% | 13% | 0% | 4% | 3% | 36% | More work 37%, slower tasks 28% |
| Level 10 | 2 | 99 | 124 | 124 | 61% | 17% | 0% | 5% | 6% | 11% | Stolen time, more work and slower tasks, 23% each |
| Level 11 | 5 | 9 | 67 | 67 | 13% | 9% | 1% | 2% | 6% | 69% | One of them has the root. |
| Reports, and lines for a tier | | | | 69 | | | | | | | |
| Services show the run | 57 | 101 | 122 | 226 | | | | | | | Stolen time 89%. The first 56 ms are the announcement. |
| **Freshness, the mean** | | | | **1,728** | | | | | | | **The limit is about 110.** |

| Single requests | Typical | Slowest 1% | Worst | Limit | The slowest 1% |
|---|--:|--:|--:|--:|---|
| Freshness | 1,655 | 4,424 | 8,847 | 110 | The joiner's first leads. Between the death and the join it was 2,392. |
| Acknowledgements | 48 | 367 | 1,933 | 6 | Not traced. A request waits for three doors, and for each cut to pass 15 machines. |
| Lookups between pairs | 5.4 | 75 | 2,818 | 2.1 | 83% came from a driver whose machine was losing a fifth of its time or more. |

**The limit.** A round trip took 2 ms and a sync 0.3. An acknowledgement needs two round trips and a commit, and a lookup one round trip and its 92 µs of HTTP threads.
For freshness, a run's batches used 9.7 core-seconds, which is 46 ms on the nodes' 210 cores. Runs could then follow each other that closely, so an update would wait 23 ms for its own.
Add 15 hops of 1 ms, one commit, and the services' 200 ms of patching on 8 cores. This keeps today's amount of work in a run and takes bandwidth as free, so it is an estimate.
**While a cell has only one core, the limit is over 700 ms:** the longest share of each stage computes for 690 ms in all.

### What it shows

The last partitions of a run's eleven stages spent 637 ms computing, 246 in commits beyond the disk, 217 waiting for a core, 96 for their input, and 7 on disk.

- **The chain computes.** That was not the expected answer, since the nodes were only 38% busy. But from level 7 up the same two or three partitions are last in most runs, each with a wide cell on one core, while 200 others idle.
  The tail from the 90% to the last is only 200 ms of the run's 1,272.
- **Smaller runs gain little.** The chain computed for 581 ms in runs of 105,000 updates, 671 at 150,000, and 742 at 190,000. My first advice from this table, to shorten the runs, was wrong.
- **A commit is bytes, not disk.** The top's entries have 1 to 2 MB, and take 25 to 34 ms.
- **Stolen time moves in minutes.** A machine's loss correlates with its own later one by 0.94 after half a second, 0.76 after 10 s, 0.55 after a minute and 0.46 after two. Four nodes in 43 lost over an eighth.
- **A slow node's leads all go to its two partners,** since replicas form fixed triples. One such partner led ten partitions, lost 2% of its time, and caused 17% of the tail of the wide stages: more than any robbed machine.
- **A joiner's first leads set the freshness p99.** It took five within 3 s, with no rule compiled. Its batches computed ten times as long as usual and waited twice that for a core, behind 18 core-seconds of compiling.
  Three runs took 2 s each in one stage or two. [Practice](a-node-that-joins.md) did nothing, probably because a later tier's committed state holds no waiting triggers.
- **An announcement takes 56 ms** at the median, from the run's end: three commits in a row. All services hear it within a millisecond, and their own step takes 24.
- **The lookups' tail is mostly the drivers'.** One of the 24 lost 33% of its time and had a p99 of 467 ms; ten had 25 or less. Where neither end's machine was losing a tenth, which held for 71% of lookups, the p99 was 21 ms.
  It was 82 during a service's collections and 88 while it took up a run, against 75 at all times. So the earlier guess, that bursts of patches make the tail, was wrong.
- Services ran 46 cores for HTTP, 31 for collections, 28 for patching and 18 for the client's loop. A third of them had huge pages, which made them warm in 53 s and not 78, and gained nothing under load.

The load took 443 s. When all 57 services then filled their caches at once, nodes missed each other's beats for about 20 s. One service was profiled for 20 s, just after the join.

## The second question

Since then the space has got [a subtree in a partition and a level in a tier](a-layout-for-each-graph.md), and tiers that work ahead. Leads follow stolen time, services follow fewer partitions, patches are smaller and cells are repaired faster.
A model gives that 620 ms, and knows nothing of the first table. What do they gain together at full size, and what is the longest part now? And do whole subtrees fill the nodes evenly enough?

## The second table

6b2ec91d, with the commits "Let Meridian's cells start when their children are done" and "Eliminate every cell in a square", on `generated:2000000000:59`. The size and rates were the same, **but for 420 s,** since the load had taken 15 minutes.
There were 48 nodes, in case subtrees filled them unevenly, and 51 services in 17 regions, all with huge pages. One node died at 121 s and another joined at 241. No request failed.
All 1,658 checked answers were exact, 30 of them across the country. The run cost 309 core-hours.

**The two tables cannot be compared figure for figure.** These machines had an older processor (AMD family 25, against 26), and their hosts took 14% of the nodes' and services' time, against 7% and 6%. So the gain of the changes is not known.

A tier's time counts from the end of the one before, so a machine that worked ahead has a negative one. The last minute had no great stall, and its means are given too.

| Phase | Machines | Half | 90% | Last | In the last minute | Computing | Sending | Disk | Waiting: a core | its input | others | Why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Until the run is cut | | | | 266 | 133 | | | | | | 100% | Runs keep 1.25 times the slowest tier apart. |
| The door | 2 | 7 | 112 | 112 | 74 | 20% | 23% | 1% | 5% | 4% | 47% | One partition has all the work. |
| Levels 0 to 5 | 29 | 122 | 246 | 345 | 173 | 25% | 6% | 0% | 12% | 6% | 50% | Busy cores 56%, stolen time 14%, slower tasks 14% |
| Level 6 | 21 | -13 | 48 | 96 | 61 | 7% | 7% | 0% | 2% | 4% | 79% | More work 45%, its commit 19% |
| Level 7 | 16 | -36 | 67 | 132 | 70 | 6% | 7% | 0% | 3% | 3% | 81% | More work 31%, its commit 29% |
| Level 8 | 10 | -19 | 89 | 142 | 106 | 15% | 7% | 0% | 3% | 3% | 72% | More work 76% |
| Level 9 | 5 | 72 | 199 | 199 | 127 | 24% | 10% | 0% | 6% | 5% | 55% | Slower tasks 43%, busy cores 22% |
| Level 10 | 2 | 38 | 156 | 156 | 119 | 46% | 14% | 0% | 7% | 4% | 28% | Slower tasks 51%, more work 30% |
| Level 11 | 2 | 5 | 154 | 154 | 115 | 29% | 11% | 0% | 5% | 5% | 48% | One of them has the root. |
| Reports, and lines for a tier | | | | 66 | 42 | | | | | | | |
| Services show the run | 51 | 111 | 134 | 214 | 187 | | | | | | | Stolen time 95%. The first 62 ms are the announcement. |
| **Freshness, the mean** | | | | **1,882** | **1,207** | | | | | | | **The limit is again about 110,** for 10.1 core-seconds on 240 cores. |

| Single requests | Typical | Slowest 1% | Worst | Limit | The slowest 1% |
|---|--:|--:|--:|--:|---|
| Freshness | 1,458 | 9,568 | 14,615 | 110 | One node's slow tasks, from 51 s to 70. The last minute had 1,157 and 2,146. |
| Acknowledgements | 50 | 352 | 5,734 | 6 | Not traced. |
| Lookups between pairs | 8.9 | 553 | 11,665 | 2.1 | 97% left their driver over 10 ms late, and 89% while its machine was losing a fifth. |

Every limit on delay was missed in both runs, and the median freshness is far from the aim of 650 ms.

### What stands in the way

1. **Leads go to nodes whose code is cold.** One node computed for 700 to 1,700 ms in stages that usually take 100, for 15 s, and caused 31% of the wide stages' tail. Three others had a stage like that in the first 47 s, and more came at 351.
   It looks just like the joiner, so they had probably led nothing of that kind during the load's trial traffic; compiling was not traced on them. Leads that follow stolen time make this common: there were 13,807 handovers in the cluster's 31 minutes,
   probably many of them from a fault, since mended, that called idle machines slow. A follower needs real work to practise on, such as a copy of its leader's last input.
2. **A wide cell has one core.** In the last minute the longest shares computed for 572 ms in all, of which levels 8 to 11 had 366. Smaller runs still gain little: 501 ms at 62,000 updates, and 619 at 102,000.
   Working ahead lets half of the machines of levels 6 to 8 finish before their tier opens, but the largest cells wait for each other all the same.
3. **The last service** adds 190 to 210 ms. That is 60 for the announcement, 10 for a usual step, and most of the rest for the one whose machine is losing most.
4. **Leads pile up.** Only 29 of the 48 nodes led subtrees in the mean run. In the last minute, the last partition of levels 0 to 5 waited 80 ms for a core and computed for 63.
5. **One door** took 74 ms a run in the last minute, and acknowledgements were no quicker than with three.
6. **The drivers need quiet machines** before the lookups' limit can be judged. Where neither end was losing a tenth, the p99 was 21 ms in the first run and 22 in this.

### Also learnt

- The fullest node held 4,377 MB, an eighth over the mean, so 42 nodes would have done.
- Loaders saved cells a fifth as fast as before, at 9 MB a second each, while they and the nodes idled. Each was writing to one subtree's partition, with one request in flight.
- **A joiner now makes do with its first leads for 10 s,** if they are busy (`FirstLeads`). This one led a single partition until it was warm, and stalled one stage for 2.8 s and two for under 1 s, where the first had six of 0.6 to 1.9 s.
  The worst freshness after the join was 6.7 s against 8.8. That is one run each on unlike machines, and no cure: the first stage waited 1.2 s before its first batch, and computed for 0.9.
- The start script took only nodes that were `up` for present. Idle virtual machines were `slow`, so it waited for five minutes. No rehearsal on one machine could have shown that.

## The third question

Since then [followers practise](followers-that-practise.md), a slow node's [leads move only where that pays](leads-that-pile-up.md), and a wide cell has several cores. The doors, the checkpoints and the loader have changed too.

1. Does any node still lead cold, after a join, a death or a verdict of slowness? If not, what sets the freshness p99?
2. How many nodes call themselves slow on such machines now, and how evenly do the subtrees' leads lie?
3. What is left of the chain of wide cells, and what is the longest part of a run now?
4. Do lookups keep their limit once the drivers have quiet machines?

One machine can answer none of these, for the same reason as before. The run keeps the second's size. A few more machines are started than it needs, and those that compute most slowly in a short trial are given back.

## The third table

af7219a1, on `generated:2000000000:60` (1,991,553,891 edges), with the second run's size and rates, for the whole 600 s. One node died at 209 s and another joined at 409. The run cost about 330 core-hours.
All 1,662 checked answers were exact, 34 of them across the country. No update failed, **but 1,370 of 300 million lookups did,** all after the join. The first could open no new connection, and the cause was not traced.

The processors were the second run's (AMD family 25). Of 155 machines, the 30 that lost most time in a trial of 8 s were given back. That helped little: under load the hosts took 11% of the nodes' time, 13% of the services' and 12% of the drivers'.
So this run and the second are roughly alike, but it is one run each, and no change was measured alone.

| Phase | Machines | Half | 90% | Last | The second run's last minute | Computing | Sending | Disk | Waiting: a core | its input | others | Why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Until the run is cut | | | | 120 | 133 | | | | | | 100% | Runs keep 1.25 times the slowest tier apart. |
| The door | 2 | 5 | 48 | 48 | 74 | 13% | 30% | 1% | 3% | 8% | 45% | Its commit of 1.6 MB 77% |
| Levels 0 to 5 | 31 | 63 | 102 | 151 | 173 | 35% | 6% | 1% | 14% | 5% | 39% | Busy cores 57%, stolen time 18% |
| Level 6 | 22 | -22 | 14 | 41 | 61 | 5% | 5% | 1% | 3% | 4% | 82% | More work 27%, its commit 24% |
| Level 7 | 18 | -31 | 21 | 44 | 70 | 5% | 4% | 0% | 2% | 4% | 84% | More work 56% |
| Level 8 | 10 | -7 | 37 | 68 | 106 | 10% | 5% | 1% | 6% | 4% | 75% | More work 63% |
| Level 9 | 5 | -2 | 55 | 55 | 127 | 20% | 5% | 0% | 5% | 1% | 68% | Slower tasks 50%, more work 37% |
| Level 10 | 2 | -7 | 52 | 52 | 119 | 41% | 9% | 1% | 11% | 2% | 37% | More work 54%, slower tasks 35% |
| Level 11 | 2 | 2 | 41 | 41 | 115 | 32% | 8% | 1% | 8% | 4% | 46% | One of them has the root. |
| Reports, and lines for a tier | | | | 32 | 42 | | | | | | | |
| Services show the run | 51 | 36 | 52 | 104 | 187 | | | | | | | Stolen time 80% |
| **Freshness, the mean** | | | | **756** | **1,207** | | | | | | | **The limit is about 65,** for 5.1 core-seconds on the leaders' own threads. |

| Single requests | Typical | Slowest 1% | Worst | Target | The slowest 1% |
|---|--:|--:|--:|--:|---|
| Freshness | 733 | **2,032** | 7,209 | 1,000 | 1,234 before the death, by the timeline's sample. |
| Acknowledgements | 43 | **377** | 7,078 | 100 | 168 before the death, likewise. A driver was itself up to 6,652 late. |
| Lookups between pairs | 9.1 | **328** | failed | 20 | 89% left their driver over 10 ms late. It was 20 for the 41% that met none of the table's hindrances. |

**The median freshness has halved, and its p99 is a fifth of what it was. All three limits are still missed,** and the median is 83 ms over its aim.

### The answers

1. **No rules ran cold.** Busy leads moved 1,780 times. The slower of a new leader's first two runs computed 1.3 times as long as that partition usually did, and 3.9 times at p99. The joiner's were at most 1.7, and no share computed for over 200 ms.
   Only the door began 9 to 14 times too slowly, in three of its seven moves. Of 3,456 runs, 22 took over a second: 6 at the death, 8 while its replicas were rebuilt, and 3 at a handover of the door.
2. **17 to 26 of the 48 nodes still called themselves slow,** and only 30 led busy subtrees. The busiest led 8 of those where the mean is 2.6, and had 3.3 times the mean work, against 3.5. Leads changed 230 times a minute, against 445 handovers.
   So weighing each handover has not undone the pile.
3. The longest shares computed for 324 ms in all, against 572. For levels 8 to 11 it was 178, against 366. **The subtrees are now the longest part,** and they also set the gap between runs.
4. Not known. The quietest drivers of the trial lost up to 14 to 56% in their worst 10 s.

### What stands in the way

1. **The pile of subtrees.** The last one computed for 52 ms, and waited 67 for a thread or a core, on nodes that were 36% busy. Without that wait the tier would take about 85 ms. With the shorter gap between runs, freshness would gain about 100.
   A verdict compares a node with its two partners, and is slow to lift. Leads should go by each replica's expected time instead, and come back as soon as that pays. The 126 subtrees are also coarse for 48 nodes.
2. **Practice cost a quarter as much as the leaders' own work,** or 6.7 cores, and made that pile worse by an unknown amount. [Its repeats slowed themselves down](followers-that-practise.md#at-two-billion-edges), which has since been mended.
3. **The door** has a commit of 25 ms in every run, and a new leader there is slow to answer. That is the likely tail of the acknowledgements, along with late drivers, but it was not traced request by request.
4. **A death** costs a second in the door and another in the subtrees, and the rebuilding stalls a few more runs. Before the death the p99 was 1.2 s.
5. **The wide cells** still take 301 ms for six levels. The last leader of each waits 7 to 19 ms off its core, and 6 to 14 for its commit.
6. **The lookups cannot be judged on shared hosts.** Stolen time at one minute says little about the next: its correlation was 0.52.

The load took 669 s, against 880, and the services were warm 43 s after it.

## The lookups that failed

The third run's report kept one example of each kind of failure: "a new connection failed". It had no cause, driver, service or second. No service had logged anything.

The driver had two faults. A pool opens another connection whenever requests wait, and if that attempt failed, it **failed a waiting request, though its other connections were sound.** And nothing bounded all pools together:
a driver that is behind has all 153 of its lookups' pools grow, by 300 connections a second, and never closes one. By its late lookups, one driver was behind for three minutes in all, which is enough for up to 54,000. No other could have passed 17,000.
So that driver very probably ran out of open files late in the run, and the join had nothing to do with it.

Now a request waits for the connections that are left, pools stop growing at half of the limit on open files, and the report counts failures by driver, service and kind, with their seconds and the exception's words.
On one machine, with `ulimit -n 160` and one of two services stopped for 4 s, 0.6.0's driver failed 242 of 4,603 lookups with the same message, and the new one none.

## The fourth question

Since then [busy leads and the coordinator move only for a lasting loss](leads-that-pile-up.md#the-moves-themselves-were-the-tail), and followers no longer repeat in vain.
A replay says that no choice of leaders undoes the pile on nodes of 5 cores, so this run has as many nodes with 8, and drivers with 8 in place of 6.

1. Does every request succeed, and what is the machines' limit on open files?
2. How often do the coordinator and the door still move, and what sets the freshness p99 then?
3. What tails do these hosts give a bare exchange of packets, with none of our programs running? That is the floor under the lookups' limit.
4. If freshness misses its limit, at what rate does it keep it?

One machine can answer none of these: it has neither the memory nor other tenants.

## The fourth run

0fbbcd73, on `generated:2000000000:61` (1,989,369,045 edges), with 48 nodes, 51 services in 17 regions and 24 drivers, all of 8 cores (AMD family 25). A node that was drawn by lot died at 209 s, and another joined at 409.
With the shorter load below it cost about 480 core-hours. **It collapsed, and is the worst of the four.** The hosts took 14% of the nodes' and services' time and 19% of the drivers', against 11, 13 and 12%.

| 600 s, in ms | Target | Median | p99 | Failed |
|---|--:|--:|--:|--:|
| Freshness | 1,000 | 3,441 | never | 45.8 of 240 million |
| Acknowledgements | 100 | 238 | never | 54.9 million, counting those saved on a later try |
| Lookups | 20 | 18 | never | 15.9 of 300 million |

All 1,643 checked answers were exact, 15 of them across the country. **But ten lookups got a 500 from [a bug that can also give a wrong time](bugs/a-search-inside-a-search.md),** so some unchecked answers were probably wrong.

The run had three parts. These figures are from the timelines' samples, which hold only requests that succeeded. Tiers are means.

| Seconds | Freshness | Acknowledgements | Until the cut | The door | Levels 0 to 5 | Levels 6 to 11 | The last service |
|---|---|---|--:|--:|--:|--:|--:|
| The third run | 700 / 1,856 | 43 / 374 | 120 | 50 | 153 | 315 | 104 |
| 0 to 170 | 1,353 / 10,233 | 154 / 3,268 | 317 | 420 | 387 | 486 | 333 |
| 170 to 310, with the death | 611 / 1,684 | 47 / 641 | 82 | 39 | 127 | 251 | 133 |
| 310 to 600, with the join | 53,000 / 132,000 | 905 / 113,000 | 115 | 51 | 174 | 353 | 47,000 |

**At first all three of the door's replicas lost 35 to 39% of their time.** No choice of leader helps then. Its commits took up to 2 s, and its lead went round them 19 times, since one or another was briefly far less slow.
Whether the new weighing made that better or worse is not known. Nothing moves a replica away from a robbed machine.

**The middle is the best stretch so far,** but it was chosen afterwards, and still misses every limit. More cores and the new rule came together, so their shares are not known.
The coordinator moved 10 times in ten minutes, against 25. Busy leads moved about 2,000 times, against 1,780, where the replay had promised 43% fewer on that run's hosts.

**Then the services collapsed, while the nodes went on ending runs in 600 ms.**

1. Two of one region's three services had lost over half of their time for a minute. One fell 5 s behind at second 313, and the other at 344. From 341 that region refused lookups.
2. The median service's intake rose from 11 MB a second to 34 within 20 s, and to 81 within 80 s. Its client's thread did two to three times the work, and so did its collector.
3. Between seconds 348 and 427 the other 49 fell behind too, most of them on quiet machines. Services then refused traffic, and drivers' queues timed out. It had not recovered when the load ended.

The likely link is that a service fetches the rows of a region that does not answer, and then has to follow their changes. `Cover` bounds the lookups that fetch at once, but not what they leave to be followed. That was not proved: the timelines do not count guests.
No earlier run lost a region, so those say nothing either way.

The report's new list of failures also showed that one driver's requests timed out from second 12 to the end. A request that has queued for nearly 30 s is sent, times out at once and takes its connection with it, so such a driver may never recover.
No connection failed to open. The limit on open files was 20,000, which fits the account of the third run.

### Half of the load

The services were started again on the same nodes, and took 200,000 updates and 250,000 lookups a second for 120 s, with no fault and no check. No request failed.
Freshness was 453 / 1,409, acknowledgements 38 / 590 and pairs 7.1 / 1,860, of which the drivers' own delay had a p99 of 1,360. The hosts took 12% of the nodes' time, 19% of the services' and 22% of the drivers'.
**So halving the load does not keep the limit on such hosts.** No lower rate was tried.

### What the hosts allow

Each machine sends one small packet to an idle one 25 times a second. These are the times until the answer, from when it was due, in ms.

| Machines | Stolen | p50 | p99 |
|---|--:|--:|--:|
| 58 of the services and drivers, idle, for 10 s before any program of ours | 1.5% | 2.9 | 16 |
| The same, with half of their cores spinning | 2.2% | 2.7 | 16 |
| Services, at half of the load | 19% | 4.0 | 63 |
| Drivers, at half of the load | 22% | 4.2 | 149 |

A bare packet between idle machines uses four fifths of the lookups' limit, and under load three to seven times the limit. So that limit cannot be kept here by any service.
**A wrong guess** was that the theft is other tenants' doing alone. Spinning cores lost 2%, and the same machines lost 20% under our load of many short wakings and packets. The cluster's own 994 cores may also crowd its hosts, so larger machines may have raised the theft.

### What stands in the way

1. **A region that fails can take all services with it.** A service should refuse another region's lookups before following their rows puts it behind. Three regional services on one machine, with one stopped, should show it.
2. **A triple that is robbed as a whole** holds up every run. The door's replicas, at least, should move to quiet machines, and its lead should stay while all three limp.
3. **The chain** takes 430 ms at best, the cut 80 and the last service 130. That leaves 360 ms for every hindrance, and a move of the coordinator or a death takes more.
4. **The limits on lookups and acknowledgements need dedicated machines** to be judged at all. From the seven quietest drivers, in the middle stretch, their p99s were 55 and 235 ms.

**At 600 machines** the model gave 591 / 883. The space would still have 256 partitions, so its chain would be this one. The best stretch bears out that median and contradicts that p99: expect 0.6 to 0.7 s and 1.7 to 2 s on shared hosts. That is an estimate from these runs; the model was not fitted again.

## The fifth question

Since then [a lost region costs only its own lookups](lost-region.md), and [a late mirror catches up](catching-up.md) without throwing its cache away. That was shown on five million edges and a throttled link.

1. Do the services get through ten minutes at full size, with a death and a join? What sets the freshness p99 then?
2. When all three services of a region are paused for 40 s, do the other 48 stay fresh, and how soon are the three fresh again?
3. Do services and loaders still fit their heaps, now that [one account](one-account-for-a-service.md) bounds them?

One machine lacks the memory. The run has the third one's machines, with nodes of 5 cores, since that is the last one without a collapse.

## The fifth run

5760c878, on `generated:2000000000:72` (1,988,360,583 edges), with the third run's machines (AMD family 25). A node that was drawn by lot died at 210 s, and another joined at 410. With the trial below it cost 359 core-hours.
**It kept the limits on freshness and acknowledgements, narrowly, and missed the lookups'.** No request failed, and all 1,646 checked answers were exact, 18 of them across the country.

The build had [early reports](a-shorter-chain.md), [replicas that flee](replicas-that-flee.md) and [rows on demand](rows-on-demand.md), but neither [compression](half-the-bytes.md) nor [the new rule for leads](leads-by-expected-time.md).
**Its hosts were the quietest so far.** They took 5% of the nodes' time, 6% of the services' and 8% of the drivers', against 11, 13 and 12% in the third run. 0.7.0 did not run on them, so the build's own share of the gain is not known.

| Phase | Machines | Half | 90% | Last | The third run's last | Computing | Sending | Disk | Waiting: a core | its input | others | Why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Until the run is cut | | | | 72 | 120 | | | | | | 100% | |
| The door | 2 | 7 | 28 | 28 | 48 | 18% | 28% | 2% | 3% | 12% | 38% | Its commit of 0.9 MB 42%, more work 38% |
| Levels 0 to 5 | 43 | 41 | 61 | 98 | 151 | 42% | 7% | 1% | 9% | 8% | 33% | Busy cores 37%, more work 32% |
| Level 6 | 30 | -33 | -5 | 24 | 41 | 3% | 5% | 1% | 2% | 0% | 89% | More work 39%, slower tasks 32% |
| Level 7 | 17 | -34 | 4 | 26 | 44 | 5% | 5% | 0% | 2% | 0% | 87% | More work 43%, slower tasks 34% |
| Level 8 | 10 | -34 | 12 | 37 | 68 | 11% | 6% | 1% | 4% | 1% | 77% | More work 69% |
| Level 9 | 5 | -8 | 33 | 33 | 55 | 21% | 5% | 1% | 6% | 0% | 67% | Slower tasks 55%, more work 34% |
| Level 10 | 2 | 5 | 38 | 38 | 52 | 47% | 8% | 1% | 11% | 0% | 32% | Slower tasks 57%, more work 34% |
| Level 11 | 2 | -47 | 50 | 50 | 41 | 34% | 5% | 1% | 10% | 1% | 48% | One of them has the root. |
| Reports, and lines for a tier | | | | 29 | 32 | | | | | | | |
| Services show the run | 51 | 26 | 34 | 65 | 104 | | | | | | | Stolen time 46% |
| **Freshness, the mean** | | | | **500** | **756** | | | | | | | **The limit is about 55,** for 3.8 core-seconds, counted as in the first table. |

| Single requests | Typical | Slowest 1% | Worst | Target | The slowest 1% |
|---|--:|--:|--:|--:|---|
| Freshness | 496 | 979 | 1,925 | 1,000 | Their runs took 842 ms in place of 363. Many came while the dead node's replicas were rebuilt, and after the join. |
| Acknowledgements | 29 | 98 | 762 | 100 | Not traced. |
| Lookups between pairs | 6.6 | **44** | 1,172 | 20 | 70% came from a driver whose machine was losing a fifth. It was 17 for the 55% that met none of the table's hindrances. |

A bare packet to an idle machine had a p99 of 29 ms from the drivers, 21 from the services and 19 from the nodes. So no service could have kept the lookups' limit here.

### What stands in the way

1. **The chain computes.** The longest shares of its eight stages add up to 254 ms, on nodes that are 38% busy. Two subtrees were last in 44% of the runs, and the root is one partition.
2. **Rebuilding a replica** pauses its receiver for 200 to 320 ms. Eleven of the 25 runs that took over a second fell into that spell.
3. **The margins are 2%.** On hosts that steal a tenth, expect a miss.

No connection failed to open, so the third run's failed lookups have left the known issues. Services took 128 cores and fitted their heaps. The load took 545 s, against 669. After the last second the first driver spent 97 s taking in the others' rows on one thread, while all machines idled.

### A region that is paused

The same services then took the same load again, with no answer checked, and the three of one region were paused from second 21 to 61. **The collapse is not cured at this size.**

| Seconds | Runs | The other 48 services | A node's output in MB/s, mean and most |
|---|---|---|---|
| 0 to 21 | 340 ms | Fresh | 10, 38 |
| 22 to 31 | **None ended** | All fetched the lost region's rows at once, at up to 67 MB/s each | 11 to 18, 146 |
| 35 to 61 | 350 ms | Fresh, with lookups' p99 at 35 to 60 ms. Some in the regions beside it got 429. | 14, 47 |
| 61 to 110 | 700 to 1,700 ms | **All fell 10 to 20 s behind within 20 s,** and refused traffic. They took in up to 160 MB/s. None had recovered when the load ended. | up to 62, 140 |

The wrong guess in [the first cure](lost-region.md) was that a service's own link is what fills. Its trials throttled just that, with four services. With 51, what fills is the few nodes that all of them ask at once.

## The sixth question

[Mirrors now wait for late pushes, and nodes pace their fetches](bugs/region-swamps-its-nodes.md). The simulator showed each link of the collapse, but never the whole of it.
Do runs go on when a region is paused at full size, do the other services stay fresh when it returns, and how soon is it fresh itself? The trial needs the same machines, for a few minutes of load.
