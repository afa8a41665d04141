# Two billion edges within every limit

## The questions for many machines

[The first run at this size](two-billion-edges.md) missed freshness and pair lookups. Three replicas of its tuples take 185 GB and the services' caches 130 GB, so one machine of 32 cores cannot repeat it.

1. Where does a run's time go now, tier by tier, with paced runs and the journal of patches?
2. What sets the lookups' tail, and what causes the spikes?
3. Do 56 machines keep every limit for ten minutes while one dies and another joins?
4. What gives way first on the way to ten times the load?

## The machines

All runs had TLS, three replicas, 256 partitions and a new graph, on virtual machines whose hosts were shared. Each build was patched only to print the coordinator's steps.
A round trip took 2 ms. Each node had 24 GB of disk, which gives a capacity of 5.9 GB, so the disk and not the heap made it 39 nodes. They were 80% full, and used under one core each.

**The hosts took time from the machines.** The median machine lost 3 to 6%. In most seconds some machine lost over 30%, and one lost 70% for half a minute. That turned out to set every tail.

## The first run: where the time goes

fd112314, on 39 nodes of 6 cores and 16 regional services of 8. A node's machine was destroyed after 110 s. No answer was checked. Delays are p50 / p99 in ms.

| Updates a second | Freshness | Acknowledgements | Origins | Pairs | Across the country |
|---|---|---|---|---|---|
| 40,000 for 210 s | 807 / 1,917 | 33 / 121 | 2.7 / 20.2 | 2.9 / 27.4 | 11.4 / 74 |
| 120,000 for 50 s | 1,155 / 1,581 | 52 / 164 | 7.7 / 51 | 8.1 / 66 | 22 / 162 |

Here are the mean lengths of a run's stages, in ms, with those of the later runs.

| | Doors | Levels 0–2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | The median run |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| first run, 40,000, its first seconds | | 60 | 41 | 58 | 85 | 77 | 83 | 136 | 167 | 202 | 77 | 1,050 |
| the same, two minutes on | | 37 | 22 | 36 | 58 | 53 | 50 | 62 | 64 | 66 | 49 | 509 |
| first run, 120,000 | | 59 | 39 | 56 | 106 | 91 | 78 | 104 | 119 | 123 | 80 | 882 |
| second run, 40,000 | 19 | 40 | 30 | 43 | 77 | 50 | 50 | 37 | 52 | 55 | 19 | 459 |
| second run, 400,000 | 42 | 103 | 58 | 68 | 167 | 127 | 90 | 122 | 146 | 135 | 76 | 1,103 |
| third run, 40,000 | 17 | 28 | 21 | 27 | 35 | 28 | 28 | 31 | 35 | 31 | 18 | 293 |
| third run, 400,000 | 40 | 100 | 59 | 68 | 114 | 87 | 89 | 124 | 146 | 129 | 64 | 1,050 |

- A stage with almost no work takes 25 ms: a commit and two hops, for the slowest of its partitions. So half of a warm run is fixed.
- Slow runs feed themselves. A longer run gathers more changes, and wide cells then fell back to recomputing everything. [Tiles](wide-cells-in-tiles.md) ended that fallback.
- Each service received 28 MB of patches a second. It now [follows only the cells above its region](following-the-top.md).
- A request was saved by some 25 partitions, so any node's pause was in the acknowledgements' tail.
- The services' lookup p99s ran from 13 to 48 ms, and the worst was on the machine that lost most time.
- Every second service had `shmem_enabled` set to `advise`, and `-XX:+UseTransparentHugePages`. Those eight were warm after 35 to 43 s, and the others after 65 to 83.

## Doors for a tall graph

Six tiers had no doors, since their chain was long already. They now have a seventh tier, which costs 19 ms.

| Option | Verdict |
|---|---|
| Twelve doors on a sixteenth of the partitions, as in three tiers | A request would still wait for twelve nodes. |
| A first tier of four partitions | That tier also holds the pages of ids, which would make replicas of over a gigabyte. |
| **A sixteenth, with the doors on three of its partitions** | Chosen. They took 400,000 rows a second, with a median acknowledgement of 46 ms. |

Only the last was built. **The guess that doors would shorten the usual acknowledgement was wrong:** its median stayed at 32 ms.

## Several drivers

The first driver used to send all the traffic, since only it knew which edges had requests open. Now each driver owns every N-th of 64N spans of edges, and hands its saved rows to the first at the end.
Owning edges by their hash would have cut every stretch of road into N pieces, and so changed the workload.

## The second run

3046aaba had doors, tiles, and services that follow less. It ran for 600 s on 39 nodes of 5 cores and 16 services; a machine was destroyed at 200 s and another joined at 400.
**It failed all four limits.** Freshness was 664 / 1,229, and acknowledgements 32 / 229. Lookups had a median of 3.3 ms and a p99 of 11 s,
because one of four drivers lost 70% of its time and fell 186,000 lookups behind. One lookup in 30 million was refused. All 1,678 checked answers were exact, 50 of them across the country.

The table sorts the 600 seconds by the most time that any service's or driver's machine lost in them, and gives the median of those seconds' p99s.

| The worst machine lost | Seconds | Freshness | Acknowledgements | Lookups |
|---|--:|--:|--:|--:|
| under 20% | 48 | 795 | 56 | 9.8 |
| 20 to 30% | 106 | 842 | 63 | 13.6 |
| 30 to 40% | 135 | 811 | 71 | 18.3 |
| 40 to 50% | 100 | 840 | 85 | 31 |
| over 50% | 211 | 897 | 145 | 67 |

Sorted by the worst node instead, freshness goes from 741 to 971. Choosing quiet machines beforehand would not help, since the losses move from one machine to another within minutes.

### Ten times the load

The same nodes then got 32 more services, three for each region, and 20 drivers: 87 machines without the drivers. They carried **400,000 updates and 500,000 lookups a second** for 50 s, and no request failed.
Freshness was 1,581 / 2,261 and acknowledgements 46 / 246. Lookups had a median of 9 ms and a p99 of 12 s, nearly all of it in drivers' own queues. No answer was checked, and no machine died.
Nodes were a third busy and services half. So throughput is not the limit; the length of the chain is. Level 5 was the longest stage, with eight cells of 11 to 15 ms on each partition.

### What changed next

- Levels 5 and 6 have 32 partitions, not 16.
- A tall graph's pace is 125 ms. A row waited up to 250 ms for its run, which suits a chain of 150 ms and not one of 500.
- Eight regions with two services each replace sixteen with one, on the same machines. The driver's balancer and [the services themselves](slow-and-new-services.md) prefer the quicker of the two.

## The third run

dde7b911 had those three changes and [the top's last tuning](wide-cells-in-tiles.md), so their shares are unknown. The graph was `generated:2000000000:56`, with 1,991,938,480 edges.
There were 39 nodes of 5 cores, 16 services of 8, and three drivers. A node's machine was destroyed at 220 s, and another node joined at 400.

**It kept three limits, and missed that of pairs by half a millisecond.** No request failed. All 1,653 checked answers were exact, 25 of them across the country.

| 600 s, in ms | Limit | p50 | p99 | p99.9 | Worst |
|---|--:|--:|--:|--:|--:|
| freshness | 1,000 | 422 | 860 | 1,122 | 1,565 |
| acknowledgements | 100 | 26 | 83 | 125 | 332 |
| from origins | 20 | 2.4 | 18.9 | 39 | 212 |
| pairs | 20 | 2.6 | **20.5** | 42 | 230 |
| across the country | | 6.9 | 37 | 65 | 168 |

Twelve of the sixteen services had p99s of 14 to 19 ms, and four had 22 to 31. In the median second, the worst of their machines lost 43% of its time. Runs came 7.7 times a second. Every stage took 17 to 35 ms, which is near the fixed cost,
so the closer pace gained twice: rows wait less, and smaller runs make shorter tasks.

The services had to be started twice. A cache of 15.2 GB did not hold a region of 13.6 GB, since a service fills only three quarters of it, and the driver then refused `--by-region`.

### Ten times the load, again

With 40 more services, seven for each region, and 14 drivers, 95 machines carried 400,000 updates and 500,000 lookups a second for 60 s. No request failed. No answer was checked, and no machine died.
**Every limit was missed:** freshness was 1,409 / 1,983, acknowledgements 46 / 128, and pairs 13.6 / 92.

- A run took 1,050 ms, and held 140,000 updates. The slowest tier took 270 ms, and runs keep a quarter more than that apart. So large runs keep themselves large.
  A tier for each of the levels 5 to 10 would halve that spacing, and so the runs. It was not tried.
- The services used 2.7 of their 8 cores, or 300 µs for each lookup, since each also follows an eighth of the traffic. More regions with fewer twins would cost less.
- The lookups' median was 13.6 ms with 36,000 a second on each driver, and 9 with 25,000. That suggests the drivers' network tunnels, and was not confirmed.

## The fourth run: the release

The questions: does the release, unpatched and on a new graph, keep the limits? Were the drivers' own tunnels in the lookups' tail, as the last run suggested? Six drivers in place of three should show that.
And does ten times the load stay exact for ten minutes through a death, which no run has checked?

8bdc064b ran on `generated:2000000000:57`, with 1,992,629,857 edges, and on as many servers as before. A node's machine was destroyed at 210 s, and another node joined at 410.

**It kept every limit.** No request failed. All 1,684 checked answers were exact, 56 of them across the country.

| 600 s, in ms | Limit | p50 | p99 | p99.9 | Worst |
|---|--:|--:|--:|--:|--:|
| freshness | 1,000 | 381 | 746 | 1,012 | 1,286 |
| acknowledgements | 100 | 20 | 59 | 108 | 344 |
| from origins | 20 | 1.8 | 10.1 | 24 | 161 |
| pairs | 20 | 1.9 | 11.1 | 26 | 151 |
| across the country | | 5.2 | 19.5 | 42 | 128 |

**This gain is not the code's,** since nothing on the lookups' path had changed since the third run. The hosts were quieter: the worst service or driver usually lost 22% of its time, and not 43%.
By the second run's table, that alone would explain the lookups' tail, so the question of the drivers stays open. The limits hold with room to spare on such hosts, and just fail on worse ones.

The load took 354 s, and the services were warm after 46 to 82 s. Together they used 17.5 cores. The worst freshness was 1,073 ms after the death, and 1,286 after the join.

### Ten times the load, for ten minutes

The same build and graph were loaded anew on the 39 nodes. Twenty regions had three services each, which makes 99 machines, and there were 24 drivers. One node's machine was destroyed at 210 s, and another joined at 410.

They carried 400,000 updates and 500,000 lookups a second for 600 s, and no request failed. All 1,719 checked answers were exact, 91 of them across the country. **Every p99 missed its limit.**

| ms | Limit | p50 | p99 | p99.9 | Worst |
|---|--:|--:|--:|--:|--:|
| freshness | 1,000 | 1,786 | 3,031 | 3,801 | 4,358 |
| acknowledgements | 100 | 39 | 195 | 733 | 2,703 |
| from origins | 20 | 4.1 | 42 | 537 | 6,292 |
| pairs | 20 | 4.4 | 44 | 506 | 5,079 |

- More regions and more drivers together cut the lookups' median to a third, and halved their p99. Every service's p99 was 34 ms or more, so no single slow machine set it.
- Freshness was worse than in the run of 60 s. Nodes were about 35% busy and services 42%. But one node's machine lost 36% of its time over the whole run, and each stage waits for its slowest leader. This build printed no stages, so that is a guess.
- A tier for each top level would need eleven tiers, and a space can have eight. By the third run's stages, the best eight would shorten the slowest tier from 275 to 193 ms, which cannot bring 2 or 3 s under 1 s. It was not built.

So ten times the load needs a shorter chain, and stages that do not wait for a slow machine. With the machines over half idle, more of them are unlikely to help.

## Not done

No map was released at this size, and it was not given its full load cold. [Four times the machines](four-times-the-machines.md) has smaller cold clusters.
