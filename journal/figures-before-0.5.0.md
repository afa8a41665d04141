# The figures before the release of 0.5.0

The manual's page on performance had come to mix four releases. It now has one, and this is what it said before. Some of these measurements have not been repeated.

Figures are of 0.3.0 in its last days of development, unless they name another release. Each is the latest that was measured. All machines were AMD EPYC virtual machines.
*The large machine* has 32 cores, 128 GB and one disk, and ran nothing else. Smaller ones varied in speed by up to two times.
Spaces had three replicas and real fsync. A cell with several figures has one for each run.
[The journal](figures-of-0.3.0.md) has every run, those of 0.2.0 beside them, and older tables in full.

## The main job

**130,000 updates and 162,500 lookups a second hold for the full ten minutes on 50 million edges. 180,000 missed in its one run, and so the goal of 200,000 is missed.**
[main-job.md](../docs/internals/main-job.md) defines the job. Three nodes, one service and the driver shared the large machine.

```sh
NODES_NICE=0 SEED=7 scripts/main-job.sh --rate 130000 --checks 48 --untouched
```

The programs have their default settings, but the script tunes Linux's scheduler unless it is told not to. It gives the three nodes together the same share of busy cores as the service, which Linux would otherwise give to each.
Do likewise wherever they share a machine; [the journal](sharing-the-cores.md) has the trade-off, and `NODES_NICE=0` turns it off. `cluster up` does no such tuning. Compare only rows of equal niceness.

Delays are p99 in milliseconds, and bold ones miss their limit. Lookups are those between pairs. Each row is one run, and every checked answer equalled Dijkstra's.

| Updates a second | Seconds | Nodes' niceness | Freshness (1,000) | Acknowledgement (100) | Lookup (20) | Servers' cores | Answers checked |
|---|--:|--:|--:|--:|--:|--:|--:|
| 40,000, on warm processes | 9 | 0 | 416 | 61 | 4.4 | 5.3 | none |
| 130,000, before the latest savings | 600 | 0 | 561 | 37 | 6.3 | 15.9 | 48 |
| 150,000, with each node killed in turn | 122 | 5 | **1,221** | 76 | 7.1 | 17.8 | 12 |
| 180,000, on a contended host | 600 | 5 | **1,507** | **124** | **24** | 20.4 | 48 |
| 200,000, on warm processes | 9 | 0 | 733 | **103** | **32** | 21.5 | none |

The last row had the quickest lookups of [many such windows](sharing-the-cores.md); the others at that rate and niceness had 35 to over 1,000 ms.
No request failed at 150,000 or 180,000. The kills were `--seconds 122 --warm-up 45 --kill-at 10 --kill-at 60 --kill-at 110`, and the worst freshness after each was **1,622**, 1,335 and 598 ms, against a goal of 1,500.
The run at 180,000 had `--warm-up 60`. At 40,000 the lookups' p99.9 was 7.8 ms. In three earlier runs at that rate the servers took 6.3 to 7.7 cores, and those of 0.4.0 took 10.6 to 12.2 under the same driver.
`tools/compare-main-job.sh` makes such comparisons, and loads the graph only once for each checkout.

[A lookup by position](what-a-search-waits-for.md#positions) under light traffic costs 250 to 265 µs, against 120 by id, on a map of 8 million edges and a busy machine. That **misses** the goal of 1.5 times plus 40 µs.
The main job by position (`MAP=1 scripts/main-job.sh --positions`) has not run at its full size.

### Storms and dumps

These ran once each on the large machine, with 50 million edges, shuffled ids and two far-reaching hubs. Run `tools/storms.sh prepare`, and then the step.
The `storms` step checked no answers.

| Step | Case | Result |
|---|---|---|
| `storms` | A hub's edges close and reopen | The p99 is 733 ms for freshness, 58 for acknowledgements and 11 for lookups. |
| | Surges of 80,000 rows | It is 753 to 946 ms for freshness, 92 to **144** for acknowledgements, and 8 to **139** for lookups. |
| `dump` | 25 million speeds | They take 24.6 s. |
| `outage` | Those speeds expire | They are gone in 9.2 s. |
| `pace` | 40,000 updates a second | The nodes take 3.7 cores, or 6.1 with 5,000 fresh lookups a second. |
| | A closure on a quiet service | It shows in 15.8 ms, with a p99 of 29.6. |

The slow lookups were mostly the driver's own delay. [A later run of `storms`](storms.md#on-32-cores), whose host took much of the machine's time, missed all three limits.
The driver of 0.4.0 prepared a surge only once it was due, and so reported 299 ms for acknowledgements where this one reports 74 to 116 on the same servers. Do not compare surges from the two drivers.

### Failover

Eight nodes on machines of 4 cores with TLS, 12.6 million edges, and `meridian bench --rate 40000 --timeline`. A usual second's freshness p99
was 215 ms. No request failed, and 108 checked answers were exact. Figures are one second's p99, in milliseconds.

| Fault on one machine | Freshness | Acknowledgement |
|---|---|---|
| `SIGSTOP` for 5 s, three times; the worst second of each | 688, 507, 524 | 313, 340, 325 |
| twelve processor hogs; the first three seconds, and then as usual | 436, 335, 376 | |
| 50 ms of delay; the same | 991, 970, 391 | |

[The journal](a-quarter-of-a-second.md) has the other runs. On 0.2.0 and the large machine, freshness stayed under 1 s through a storm at the hub, a burst, a kill and a join.
Lookups' p99 **missed its limit** while a killed node replayed its log ([figures](figures-of-0.3.0.md#disturbances)).

### Faults on one machine

[The fault table](../docs/internals/testing.md#the-fault-table) ran on a million edges at 1,500 updates a second. All processes shared eight cores of a busy machine, and disks were in memory.
Each figure is the longest stall of one run, in seconds. In these rows no request failed, and every checked answer was exact. The goal is 2 s, or 5 s where two faults meet.
The rows come from several builds, since only some ran again after each cure.

| Fault | Freshness | Acknowledgement |
|---|--:|--:|
| A node is killed or frozen | 0.4 to 0.7 | 0.1 to 0.4 |
| A node freezes for 1 s in every 3 | 1.3 | 1.1 |
| A zone is cut off, reboots or is lost | 0.5 to 1.8 | 0.3 to 1.7 |
| A disk hangs, is slow, fails or is full, or a heap is too small | 0.2 to 0.9 | 0.1 to 0.5 |
| A node hears nothing, or is not heard | 0.7 to 2.0 | 0.5 to 1.9 |
| Some links are cut | 0.6 to 1.5 | 0.1 to 1.2 |
| A node loses 5% of its packets | 0.5 and 0.9 | 0.3 and 0.5 |
| A node loses 25% | 1.4 and **2.9** | 0.7 and 1.4 |
| One link loses large packets | 0.5 and 1.1 | 0.1 and 0.2 |
| A node can send no large packet | 1.2 to 1.8 | 1.1 to 1.4 |
| A leader's disk hangs beside a cut link | 2.4 | 2.3 |
| A node stops cleanly and reboots beside a dead partner | 2.1 and 4.2 | 2.0 and 3.9 |
| A rolling restart | 0.9 | 0.2 |
| A node joins, and another is drained | 0.4 and 0.8 | 0.2 and 0.3 |
| A map release; the same beside a kill, a cut or a frozen node | 1.6; 1.1 to 2.9 | 0.5; 0.3 to 1.9 |

Other rows had failed requests. A lost majority stalls updates for as long as it lasts, and some fail if that is long. Killing and restarting the only service stalled them for **9.0 s** and failed 9,570 rows.
Overloads are refused in part. [The journal](the-fault-table.md#all-rows) has every row.

### A rolling upgrade

[The rolling upgrade](../docs/internals/testing.md#the-rolling-upgrade) ran once on 32 cores, with three nodes, two services, 50 million edges and 40,000 updates a second. Each step was measured for 55 s, after 15 s of rising load.
No request failed, and every checked answer was exact. Delays are in milliseconds, and the goal for the worst freshness is 1,000.

| Step | Freshness: p99, worst | Acknowledgement p99 | Pair lookups' p99 |
|---|--:|--:|--:|
| From 0.4.0, under its services | 561, 909 | **202** | 6 |
| Back, under one service of each release | 362, 500 | 59 | 10 |
| Forward again | 684, 999 | **220** | **169** |
| Finalizing | 893, **1,303** | 63 | **72** |

### Other graphs

On 0.2.0 and the large machine, New York and a graph with shuffled ids and two far-reaching hubs held the main job's rate for 30 s.
**A grid does not,** since it has [no small cuts](../docs/internals/meridian-index.md#graphs-without-small-cuts). Delays are p99 in milliseconds.

| Graph | Setting of `scripts/main-job.sh` | Updates a second | Freshness | Acknowledgement | Pair lookups |
|---|---|--:|---|---|---|
| New York, 0.2.0 | `GRAPH=USA-road-t.NY.gr.gz COORDS=USA-road-d.NY.co.gz` | 40,000 | 163 | 24 | 9.0 |
| two hubs, 0.2.0 | `EDGES=10000000 GENERATE="--shuffle --far-hubs --hubs 2"` | 40,000 | 350, 255, 266 | 45, 36, 42 | 11, 7.7, 11 |

On one machine of 8 cores, a grid (`EDGES=4000000 GENERATE=--grid`) took 5,000 updates and 1,000 lookups a second with a p99 of 684 ms for freshness and **141** for acknowledgements.

### Larger graphs

On one machine of 8 cores with three nodes, `meridian load` takes 112 to 122 s for 50 million edges, in a heap of 2 GB.

These ran on separate virtual machines with TLS and [regional services](../docs/meridian-operations.md#regional-services), once each. No request failed, and no checked answer was wrong.

| Edges | 50 million | 200 million |
|---|--:|--:|
| Nodes of 4 cores | 3 | 8 |
| Services, and their heaps in GB | 4, 2 | 4, 10 |
| Updates and lookups a second, thousands | 20, 25 | 40, 50 |
| Lookups go to | any service | their region's |
| Seconds | 60 | 60 |
| Freshness p99, ms | 203 | 672 |
| Acknowledgement p99, ms | 62 | 88 |
| Lookups' p99, origins and pairs, ms | 17, 18 | 17, 19 |

Services that had just restarted **missed** at 50 million, with 24 and 26 ms.
[The capacity plan](../docs/meridian-operations.md#capacity-plan) has this release's figures for two billion edges, and their commands.

## Tiny tasks

`scripts/tiny-tasks.sh` runs three nodes and the driver on the same 12 cores of the large machine, and checks every counter and account.
In *relay*, tokens hop among 100,000 counters with a Zipf skew, and each hop is a task. In *hot*, one counter gets 54% of the hops.
*Bank* has a million accounts, and 32 clients that each send 1,000 transfers at a time.

| Row of the script | Measures | Three runs |
|---|---|---|
| `relay`: 2 million tokens of 50 hops | million tasks a second | 6.7, 8.7, 6.5 |
| `relay` again, on a quiet host | million tasks a second | 9.1, 9.8, 9.9 |
| `short-hot`: 1 million tokens of 10 hops | million tasks a second | 3.4, 3.2, 3.6 |
| `lone`: one token | ms a hop | 0.54, 0.45, 0.47 |
| `bank`: between partitions | thousand transfers a second | 340, 554, 441 |
| | p99, ms | 222, 108, 136 |
| `hot-bank`: all with one account | thousand transfers a second | 101, 170, 163 |
| | p99, ms | 451, 334, 276 |

Hot is limited by the one thread that owns the hot key.
A lone hop is mostly one sync, and while it runs each node [polls](a-lone-hop.md) on up to one core.

Other systems were last run beside 0.2.0, on the same cores. Kafka Streams ran exactly-once with fsync on three brokers. PostgreSQL
committed each task on a primary and one of two standbys.

| Workload | Best durable peer | 0.2.0 over it, in those runs | Goal |
|---|---|--:|---|
| `short-relay` | Kafka Streams: 711,000 to 927,000 a second | 10.2 to 11.6 | 10 times |
| `short-hot` | Kafka Streams: 565,000 to 620,000 | 6.4 to 7.1 | 10 times: **missed** |
| `few` | PostgreSQL: 7,800 to 8,400 | 66 to 79 | 500,000 a second |
| `lone` | PostgreSQL: 1.13 to 1.22 ms | 0.40 to 0.44 | half its time |

## Meridian's index

`Survey` measures the index alone, on one thread with no cluster. [meridian-index.md](../docs/internals/meridian-index.md) explains the terms.
The wide cells of a very large graph have [a harness of their own](../docs/internals/top-of-the-index.md).

```sh
./meridian --version && mvn -q -pl :meridian-app -am test-compile
lib=target/builds/current/lib
java -Xmx12g --add-modules jdk.incubator.vector \
  -cp "apps/meridian/app/target/test-classes:$lib/meridian/*:$lib/meridian-tools/*" meridian.index.Survey 50000000
```

In place of the count of edges it takes a `.gr` and a `.co` file. After the count it takes `shuffled`, `far-hubs`,
`no-coordinates`, `grid` or `new-edges`. New York ran on the large machine, with `-Dlone=10000 -Druns=30`. The other times are from smaller machines, and rough.

| Graph | Measure | Figure |
|---|---|--:|
| 50 million edges | stored | 1.54 GB |
| | tasks for each update | 0.36 |
| | bytes that an update changes | 547 |
| | a lookup | 48 to 49 µs |
| 10 million | an update, in runs of 10,000 | 12 µs |
| | the longest task | 2.4 ms |
| New York, 730,000 | an update, in runs of 10,000 | 3.9 to 4.2 µs |
| | an update with a run to itself | 145 to 159 µs |
| | a lookup | 11 to 12 µs |
| a grid of 4 million | an update, in runs of 1,000 | 352 to 469 µs |

On real machines of 8 cores, [an update](the-cost-of-an-update.md) costs three nodes 130 µs in all, against a floor near 6.
[A lookup](what-a-search-waits-for.md) costs a busy service on the large machine 58 µs with its share of the traffic, against a floor near 35. A quarter is the kernel's.

## Verbs

Median milliseconds of one call at a time, on 0.2.0, from `./blackboard bench verbs --tuples 10000000`. Three nodes had 12 partitions and
16 cores of a busy machine. A command's time is mostly the JVM's start.

| Verb | Java | HTTP | Command |
|---|--:|--:|--:|
| write one | 0.7 | 1.1 | 360 |
| write 1,000 | 1.3 | 2.2 | 380 |
| read a table's key | 0.3 | 0.7 | 380 |
| take at a key | 0.7 | 1.0 | 310 |
| read at an empty key of a bag, which takes a snapshot | 3.5 | 3.2 | 360 |
| lease and complete | 1.7 | 2.3 | 600 |
| count all | 3.0 | 3.5 | 330 |
| write a trigger and await | 3.9 | 3.9 | 650 |
| read by another field | 51 | 65 | 400 |
| take by a field that nothing matches | 120 | 110 | 470 |
| scan all | 1,500 | 3,200 | 2,700 |

A verb at a key costs the same with 1,000 tuples. The last three look at every tuple. Waiting triggers cost only memory: three idle nodes
of 0.2.0 used 0.05 cores in all, with or without a million of them.

**Outside workers.** `blackboard bench lease` has 32 workers lease 2,000,000 jobs, 500 at a time, and complete each with a result. On three
nodes that shared 12 cores with the client and with other work (load 44 on 32), three runs gave 413,000 to 705,000 jobs a second.
With `--batch 1 --workers 256 --jobs 50000` it was 9,500.

## Changing size

On 0.2.0, three nodes grew to twelve and shrank to four (`scripts/resize.sh C 12 4`) under Meridian at 10,000 updates a second, with two nodes killed in each step.
No request failed. The worst second's freshness p99 was 684 ms on separate machines, and **1,114** on one busy machine.
In two other runs a returning node held updates up for 2 to 3 s. [The journal](figures-of-0.3.0.md#changing-size) has the table.

## Many nodes

### From 4 to 64 machines

The goal is three times the throughput from four times the machines. **Relay with uniform keys meets it. Skewed relay and Meridian miss it.**
Each machine had 2 cores and one node, with TLS. Relay ran on 0.2.0, as `bench uniform` and `bench relay` with 250,000 tokens of 50 hops a machine.

| Millions of tasks a second | 4 machines | 16 machines | 64 machines |
|---|--:|--:|--:|
| uniform keys | 1.9 to 3.0 | 11.1 to 11.7 | 29.6 to 41.5 |
| skewed keys, limited by the busiest key's thread | 2.1 to 3.1 | 5.3 | not run |

Meridian had about 0.8 million edges a machine and 1,000 lookups a second, with its services and driver on other machines.
The aim is a freshness p99 of 1 s. **A usual second meets it, and a whole run does not.** Each figure is from one run, in milliseconds.

| Machines | Updates a second | Freshness p50 | p99 | The median second's p99 |
|--:|--:|---|---|---|
| 4 | 200,000 for 120 s | 680 | **1,679** | 917 |
| 16 | 400,000 for 120 s | 442 | **2,130** | 589 |
| 64 | 900,000 for 50 s, once warm | 606 | **1,229** | 770 |

A cold cluster falls behind at these rates. The first two rows include the end of that, and 64 machines were up to 28 s behind before they caught up.
Over half of a node's work there is packets and syncs. [The journal](small-machines.md) has the profile, and the main job on separate machines.

### 1,000 nodes

On 30 machines under churn, freshness had a p50 of 0.64 s and a p99 of **1.4 s** [in one run of 165 s](a-thousand-nodes-under-churn.md#the-second-run-on-machines), which misses the limit of 1 s.
Runs of 10 minutes were last made on 0.2.0, once for each column below. Meridian had 50 million edges in 1,000 partitions, at 1,000 updates and 1,250 lookups a second.

| | One machine: 32 cores, 128 GB, one disk | 30 machines of 8 cores |
|---|---|---|
| A node's heap | 41 MB | 434 MB |
| Churn, in eight rounds | 40 joined, 32 drained, 32 killed | 40 joined, 24 drained, 18 killed, and two whole machines (66 nodes) destroyed |
| Start, load | 35 s, 192 s | under a minute, 128 s |
| Answers checked against Dijkstra | 244, none wrong | 244, none wrong |
| Updates refused, of 600,000 | 0 | 0 |
| Freshness p50, p99, worst | 0.93, 1.8, 2.6 s | 0.35, 1.4, 4.4 s |
| Acknowledgements p50, p99 | 61, 279 ms | 20, 73 ms |
| Lookups p99; none failed | 87 ms | 21 ms, from another machine |
| A node's peak resident memory | median 101 MB, of which 29 are shared; one reached 123 MB, and the rest at most 108 | |

```sh
./blackboard cluster up --cluster C --nodes 1000
./meridian load --cluster C graph.gr --coords graph.co --origins origins.csv --partitions 1000
./meridian serve --cluster C --port 7080 &
ROUNDS=8 ROUND_SECONDS=68 KILLS=4 JOINS=5 DRAINS=4 scripts/churn.sh C &
./meridian bench graph.gr --coords graph.co --url http://127.0.0.1:7080 --rate 1000 --checks 300 --timeline
```

Through the same churn on 30 machines, `bench uniform` ran 2,310 tasks a second on each node for 606 s, with every counter exact.
An `await` heard of a run's end within 72 ms. With 934 nodes at that load, a scan took 6 to 13 s.
