# Sharing the cores

## The problem

The main job was to hold 200,000 updates and 250,000 lookups a second for ten minutes, with three nodes, the service and the driver on one machine of 32 cores.
Lookups' p99 passed 20 ms once fewer than eight cores were idle. All delays here are p99 in milliseconds, on 50 million edges. At c96b7f6b:

| Run | Result |
|---|---|
| 130,000 for 600 s | It passed: freshness 561, acknowledgements 37, lookups 6.3. The servers took 15.9 cores, and 48 answers were exact. |
| 160,000, briefly | Lookups 40 |
| 200,000, briefly | The machine was full: nodes 7.5 cores, service 16.5, driver 5.8. |
| A random node is killed at 150,000 | No request failed, and freshness was at most 946. Lookups 31. |
| 40,000, three times, in turn with 0.4.0 under one driver | 6.8, 6.3 and 7.7 cores, with freshness 424, 414 and 440. 0.4.0 had 10.8, 10.6 and 12.2, with 186, 152 and 255. |

The trials below came after [the cheaper search](what-a-search-waits-for.md). Each is a window of 9 s on running processes, in the order given, and checked no answer.
The first two minutes of such a series are slower, while code is compiled, and the host's speed drifts. So only large differences count.

## The wrong guess: pinning

We had blamed a kernel that wakes threads on busy cores. *Pinned* threads each had a core of their own, which others could use too. *Homed* ones were pinned only while they napped.
A lane is a thread of the driver.

| Updates a second | HTTP threads | Lanes | Freshness | Acks | Lookups | Cores: nodes, service, driver |
|---|---|---|--:|--:|--:|---|
| 100,000; 150,000; 180,000 | as usual | as usual | 1,045; 791; 803 | 145; 92; 76 | 71; 34; 29 | 7.1, 14.6, 5.3 at the last |
| 200,000 | as usual | 10 | 1,409 | 389 | 373 | 7.0, 16.5, 5.8 |
| | 18 pinned | 7 pinned | 827 | 80 | 85 | 7.1, 15.2, 5.4 |
| | 18 homed | 7 homed | 909 | 100 | 125 | 6.9, 15.8, 5.6 |
| | naps of 1 ms | 7, the same | 1,188 | 123 | 408 | 7.0, 17.0, 6.0 |
| | 24 pinned | 7 pinned | 1,253 | 165 | 216 | 6.3, 15.4, 5.3 |
| | 24 pinned | 10 | 844 | 99 | 55 | 7.0, 15.0, 5.2 |
| | 24 homed | 7 homed | 836 | 95 | 78 | 6.7, 14.9, 5.1 |
| | 22 pinned | 10 pinned | 1,032 | 99 | 63 | 6.2, 14.7, 5.1 |
| | 22 homed | 10 homed | 987 | 101 | 55 | 6.5, 14.6, 5.4 |
| | pinned | 10 pinned | 1,008 | 94 | 44 | 6.4, 14.7, 5.4 |
| | as usual | 10 pinned | 791 | 78 | 40 | 6.8, 14.4, 5.4 |
| | 20 pinned | 8 pinned | 844 | 84 | 47 | 6.8, 14.5, 5.1 |
| | **as usual** | **10** | 733 | 103 | **32** | 7.0, 14.5, 5.4 |
| 180,000 | as usual; 20 pinned; 20 homed | likewise | 692; 864; 688 | 74; 64; 55 | 23; 31; 23 | service 14.2; 13.0; 13.1 |
| 40,000 | as usual; naps of 1 ms; 4 homed | as usual | 416; 395; 399 | 61; 30; 26 | 4.4; 5.4; 5.0 | 2.5, 2.8, 1.0 as usual |
| 220,000 | 24 pinned; 24 homed | 7 likewise | 1,434; 1,114 | 137; 118 | 299; 138 | 6.7, 16.6, 5.9 |

No kind of pinning beat none, so it is not in the product. Fewer and busier lanes only made the driver late.

## The cause: sessions

Linux shares busy cores equally among sessions, and a session's weight among its running threads. Each node had a session with two such threads, and the service one with fifteen or more.
So a node's thread weighed seven times an HTTP thread. By weight the machine was balanced when several HTTP threads queued on one core; that is our reading, and we did not trace it.
Pinning cannot mend that, since a pinned thread still loses to whatever joins it.

These windows, all at 200,000, changed the niceness of the nodes' sessions. In the first series the virtual machine waited 281 s for its host, mostly before the last two windows, to judge by their costs.
The second had young collections every 5 s on two threads, in place of every 2 s on four.

| Series | Nodes' niceness | Freshness | Acks | Lookups | Cores: nodes, service, driver |
|---|---|--:|--:|--:|---|
| first | 0 | 1,786 | 266 | 1,147 | 6.5, 15.4, 5.7 |
| | 10 | 2,769 | refusals | 27 | 5.1, 15.4, 5.8 |
| | 0, on ten cores | 2,998 | refusals | 602 | 5.4, 16.3, 6.0 |
| | 0, with 16 lanes | 2,327 | 565 | 1,286 | 6.0, 16.1, 6.3 |
| | 0 | 1,532 | 159 | 594 | 6.2, 16.0, 5.9 |
| | 5 | 2,228 | 211 | 32 | 5.4, 15.2, 5.7 |
| | 10, with homed threads | 4,948 | refusals | 23 | 3.6, 15.7, 5.9 |
| | 0, on twelve cores | 1,458 | 144 | 827 | 6.3, 15.9, 6.1 |
| | 10, with 16 lanes | 5,374 | refusals | 217 | 3.8, 16.8, 6.8 |
| | 10 | 1,237 | 72 | 8.3 | 5.3, 13.8, 5.3 |
| | 0 | 983 | 136 | 35 | 6.3, 14.1, 5.4 |
| second | 0 | 1,098 | 165 | 235 | 7.0, 15.5, 5.6 |
| | 10 | 1,524 | 72 | 7.5 | 5.5, 14.5, 5.5 |
| | 0 | 913 | 129 | 103 | 6.6, 14.5, 5.4 |
| | **5** | 1,020 | 72 | 18 | 6.3, 14.7, 5.5 |
| | 10, with 16 lanes | 1,221 | 70 | 6.2 | 5.8, 14.4, 5.5 |
| | 0 | 819 | 106 | 65 | 6.9, 14.5, 5.3 |

Weight trades freshness for lookups, and for acknowledgements too, which pass through the service. `scripts/main-job.sh` now gives the nodes one session's weight together, which is a niceness of 5 for three.
`cluster up` does not, since only whoever puts a service beside the nodes knows what each needs. The rarer collections showed no gain, and are not kept.

## Ten minutes, and kills

Both ran once at 7971ee89, with a niceness of 5. No request failed, and the 48 and 12 checked answers were exact.

| Run | Freshness p50, p99, worst | Acks | Lookups' p99, p99.9 | Cores: nodes, service, driver | Wait for the host |
|---|---|--:|---|---|--:|
| 180,000 for 600 s | 881, **1,507**, 1,786 | **124** | **24**, 52 | 6.0, 14.4, 5.5 | 486 s |
| 150,000 for 122 s, with kills at 10, 60 and 110 s | 465, **1,221**, 1,622 | 76 | 7.1, 16 | 6.3, 11.5, 4.5 | 3 s |

**We expected 180,000 to hold, and it missed all three limits.** The host was contended, and the niceness then charges the shortage to freshness, as in the first series. One run cannot say how much is the host's.
So 130,000 is still the highest rate that has held for ten minutes, and the niceness has no passing long run to its name. No rate between the two was run for that long.

The nodes were killed in turn, and each returned 20 s later, or at the end. The worst freshness was 1,622 ms after the first kill, which misses the goal of 1.5 s, and 1,335 and 598 after the others.
The worst of all came over 30 s after its kill, so it belongs to the node's return and not to the failover. The third node's return was not measured.

What stops 200,000 is the sum: about 27 cores, where the limits have held only up to about 24. A fifth of that is the driver. Moving it to another machine was not tried.
