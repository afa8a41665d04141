# Meridian on 4, 16 and 64 machines: twice a step, not three times

## The problem

Four times the machines should take three times the updates, with the graph grown in step. Release 0.1.0 showed no gain, and
[the first explanation](thirty-machines.md#meridian-from-4-to-64-machines) was a chain of stages with top cells on one core. That is
what limits freshness. Throughput had never been measured, and other things limit it.

The method kept the earlier sizes: machines of 2 cores, and 0.8 million edges for each. It asks for two rates: the highest
with a bounded backlog, and the highest with freshness p99 under 1 s. A build that also printed each stage's length, each partition's
time in the first stage, and each step of a service's mirror gave the breakdowns. The same virtual machines became almost twice as slow
within ten minutes, as the driver's own processor time showed. So only figures from one moment can be compared.

## The silence was the driver's

At 400,000 a second, 43% of updates had got no reply. To know the right answers, the driver never has one edge in two open requests.
Once behind, it found ever fewer free edges, and drew again on the thread that should have read the replies which free them.
0.1.0's driver at a million a second spent 90% of its time drawing, and saved nothing, while four nodes used 0.5 cores. It now has
a thread for each 200,000 a second and a bound on open requests. With only that change, 4 machines took 770,000 a second and 16
took 1.6 million, and the excess got 429.

## What was tried

| Seen | Option | Result | Kept |
|---|---|---|---|
| The kernel took 45% of a node's machine: every keyed write was a packet, and nearly an entry with three syncs | The client sends keyed writes together, and a leader rests between entries | Switched on and off every 14 s in one run: a run took 520 ms against 706 on 4 machines, and 1,019 against 1,637 on 16 | Yes |
| A slow node's leaders waited for a thread half the time, behind its followers | Leaders' turns pass followers' for up to 400 ms (commit 530610f) | Switched every 7 s in the same run: 520 against 530, and 1,019 against 1,075; 7 to 10% without the gathering | No |
| One machine's partitions took three times the median, run after run, and the balance took them for busy ones | Estimate a partition's work for the node that would get it | In the planner's test a node four times slower keeps one of four. On real machines the slowest kept two or three: the stragglers changed from run to run, and no gain could be shown. | Yes |
| Throughput fell as minutes passed. The collector took 29% of a node, puts 12% and rule bodies 3%. | Append keyed replies to a log, with an index at the leader only | The collector takes 19%. Overloaded, 4 machines saved 0.68 to 0.82 million a second before and 0.86 to 0.96 after, though on different machines. | Yes |
| A service's step at 50,000 a second a machine was 44 ms on 4 machines and 173 on 16: it fetched every change | Drop changing rows that nobody reads | 91 ms on 16, where lookups' p99 rose from 6 to 52 ms. Still 350 ms on 64 at a million a second. | Yes |
| The busiest partition took 1.7, 3.2 and 4.6 times the mean of the rows, at the three sizes | Deal subtrees an eighth as large | 1.3, 2.6 and 2.5 times, for 6 to 11% more writes and a stage of 40 to 150 ms. On 16 machines, p99 was 1,376 against 1,622 ms at 800,000, and no better at 400,000. | For 16 or more partitions with few subtrees each |
| The first run after a load was five times slower | Trial traffic grows with the partitions | Up to 2.6 times, at higher rates than before, so not a clean comparison | Yes |
| The 3 s bound on the backlog left 64 machines little beyond a run's fixed cost | `serve --max-lag 10` | 4.7 to 5.2 million against 3.0; on 4 machines, 0.9 against 0.8 | As an option |
| Relay's tokens were written 50,000 at a time, whatever the size | Writes grow with the partitions | Short runs gained 3.2 times on the last step, against 2.8. But 64 machines did 37 million both times, and it was 16 that were slower. | Yes |

The replies had been filed in the B+ tree by their random sessions. Millions of them made each write copy a cold leaf and its path,
on three replicas, and leave old pages pointing at young ones. A hash table in the store would have done the same. In a log, every write goes to
one warm leaf. The price is a scan of the log by each new leader, and a new format.

The mirror first dropped rows after one large step. A review showed that a failover makes such a step, and would have emptied a healthy
service's cache. It now waits for the sixth.

## Wrong guesses

- That skew made the stragglers. The slowest partitions were always all those of one node.
- That a longer backlog would make the gain linear. Before the reply log it gave nothing at all, since the nodes were out of processor time.
- That drivers started together run together. They began up to 90 s apart, because a late one's first questions waited behind an early one's load.
  Added up, their rates read 4.0 million where 3.0 is true. Those runs were thrown away, and `--start-at` was added.

## The result

[The figures](figures-of-0.3.0.md#from-4-to-64-machines) are gains of 1.9 and 2.0 under overload, or 2.1 and 2.5 with a longer lag.
At a freshness of 1 s there is none, and 0.1.0's 561 ms at 50,000 a second on 64 machines was not measured again. The larger clusters' last runs, and all the low rates,
came after minutes of overload, with millions of replies in every heap. That probably explains 2,408 ms at 200,000 where it had been 1,270.

At 5 million a second on 64 machines, a run took about 5 s. The mean partition finished the first stage in 1.4 s and the slowest in 3.5.
The later stages took 1 s. So the mean partition worked for under a third of a run.

## What the goal would need

None of these was built.

1. **Runs that overlap.** A partition that has finished its first stage could start the next run's. That would hide the later stages and any straggler that
   is not always the same. It needs two open versions in each partition, and an end found for each.
2. **One write for a request.** A request could go whole to one partition, and be scattered in chunks. Rows for one edge would then need a time to keep their
   order across requests, and every pair of partitions a chunk in each run.
3. **Services that follow only a region.** Each now hears of every changed key.

Even then a freshness of 1 s would not scale. At 200,000 a second, 64 machines spend 290 ms of each run in the upper cells and 110 in the service.
Freshness is two runs and a step, which leaves a first stage about 160 ms.
