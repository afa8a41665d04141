# What broke on thirty machines, and why Meridian gained nothing from 64

1,000 nodes ran on 30 virtual machines of 8 cores, with the small nodes' JVM settings and a 434 MB heap. One machine had hidden
most of what follows, because it has no TLS and only one host.

## TLS

| Seen | Cause | Change |
|---|---|---|
| No node could join. The first one's loop was 90% in PBKDF2, and 911 of its callers had given up. | The PKIX key manager decrypts the key store's entry again for every handshake. | The manager that keeps the key. 1,000 nodes then joined within a minute. |
| Relay's first wave made the cluster stall for good, with a profiled node 88% in handshakes. | Each node opened 62 links at once and missed its beats. Peers closed the connections, or went direct, and both cost more handshakes. | Links for posts open two at a time; an unreachable relay is replaced by the opposite corner; a caller offers one curve, not two. |
| It stalled again, with 5,400 false alarms on one machine in 100 s. | Five beats a second on 62 links for 33 nodes are 10,000 packets a second, before any work. Each alarm still closed a connection. | Links that carry only posts beat a fifth as often. A silent peer's connection is kept four times as long. |
| `cluster status` missed 55 of 932 nodes, and 905 from a busy machine. | A thousand handshakes at once, in a cold JVM, with 2 s for each call. | A hundred at a time. |

The wrong guess was that opening links slowly would be enough. Once overloaded, the cluster stayed so for as long as a false alarm cost
a handshake. After the third change the same machine logged 140 alarms and relay did 975,000 tasks a second from cold, with
[pacing](pacing-by-fan-out.md); over ten minutes it did 2.1 million.

## Meridian's freshness

| Build | Run, quiet | Freshness |
|---|--:|---|
| Every partition in every stage; 40 s with no faults | 0.31 s | p50 0.61 s, p99 1.56 s |
| [Idle partitions skip stages](finding-the-end.md#idle-partitions-skip-stages), and reports go direct; with churn | 0.24 s | p50 0.57 s. Quiet seconds had a p99 of 0.6 to 0.7 s, but there was a spike of 1 to 2 s about every 15 s. |
| The planner fixed, and chains of handovers cut; with churn | 0.2 s | p50 0.46 s. Between faults, 4 of 330 seconds had a p99 over 1 s. |

The spikes were first put down to cold JVMs and lost messages. They came from the control leader. To find replicas that share a host,
it tried every node for every replica: 550 ms a round, on the one worker that it shared with partition 0. When rounds began to come
every second, runs fell from four a second to 1.4, and a profile showed it at once. A replica that is as far from the others as any
zone allows is now skipped.

The balance of leaders follows chains of handovers, and in a ring of 1,000 nodes with one leader each a chain has no natural end. Under
relay 9 of 13 sampled partitions had changed leader within four minutes, one of them five times. Chains now stop at six. The two changes were measured together.

In a run of 240 ms, the first stage took 82, since every partition logs the run's start. The top cells' tasks took about 90.

## One machine

Before, with a 58 MB heap, freshness p99 was 3.4 s, a node reached 128 MB, and 800 updates were refused. Cells are now dealt to partitions
by their bytes, so the least heap went back to 44 MB. The result was 1.13 s and 109 MB, but 20 updates were still refused: the first at
a node that held 28 MB where 27 are allowed. A smaller young generation would allow 1.4 MB more. It was not tried.

## Meridian from 4 to 64 machines

All three sizes kept freshness p99 under 1 s at 50,000 updates a second, and none did at 100,000. At 400,000 on 64 machines, a run took
about 0.85 s, over half of it in the first stage, while 38 of 128 cores were busy. More machines do not shorten a chain of five
stages that each wait for their slowest partition, and the larger graph has more levels and folds fewer updates into a task: 0.19 tasks
an update against 0.06, at 200,000 a second. So the 64 machines did more work, but not for more updates.

Two things might help, and neither was built: dealing cells by their traffic, and letting the next run's first stage overlap this
run's last.

At 400,000 a second on 4 machines, 2.8 million of 6.5 million updates got no reply, while the nodes used 2.2 cores. The service shared
a machine with the driver there, and the cause was not found. A run at 800,000 on 16 machines was abandoned, with one thread of the
driver busy and the cluster idle.

## A machine dies

A destroyed machine delayed updates by 4.7 and 8.1 s, though its groups elect in 1.2 s. A link that only carries posts beats a fifth as
often and is given up after 3 s, and a run waits for every dead relay that it meets. The simulator showed the same: with 3 of 100 nodes
losing power, the slowest run took 3.5 to 3.7 s, where a quiet one took 0.55.

| Option | Outcome |
|---|---|
| Beat at the full rate on links in use | Not built. Under relay all are in use, and that load had stalled the cluster before. |
| Tell every node of a death | Not built. One false alarm would open a thousand links. |
| Give links up sooner | Not built. Giving up drops messages and starts elections. |
| **Route round a link whose beat is half a second late** | 1.9 to 2.7 s in the simulator. On the machines 3.6, 3.5, 2.6 and 4.4 s. |

A wrong doubt only sends a post by the other corner. The gain on real machines was smaller than hoped, and there are further delays of up
to 1.8 s until the map marks the nodes down, 15 s later. The likely cause is that a node with no link to a dead one learns of the death
only by trying. That was not confirmed.

The first of the two runs stood still for 36 s, through a mistake in its schedule. Three nodes were killed 34 s after the machine, and
rebuilding starts after 45 s, so two partitions had lost two replicas. Starting the killed nodes ended it, and no answer was wrong. Its
freshness p99 was 31 s. The second run kept 68 s between faults.

In both, lookups had a p99 of 21 ms, where an earlier run had 2.9. It fell to 5 ms while runs stood still. The driver had its own
machine, so lookups shared the service's tunnel with the calls to 1,000 partitions that follow each run. A trial with the driver beside
the service was spoilt by the driver's own pauses, so this is a guess.

## Scans under load

A scan of 100,000 counters under full relay took 9 to 30 s, and a new client's first failed as expired.

| Cause | Change | After it |
|---|---|---|
| A first page pinned nothing, and pins had half a second to reach 1,000 nodes. | Any read that lasts 300 ms pins its version. | None failed. |
| Each page widened its window from one partition again. | It starts as wide as the last. | 0.2 to 1 s a page; 9 to 17 s in all. |
| A fresh version took 5 to 13 s. It closes only once the slowest partition has taken in its queue. | Chunks of an older version are taken in ahead of their turn, up to a quarter of a queue. | 2 to 6.5 s; 6 to 13 s in all. |

The last row's two sets of figures are not alike: the first came during churn, and the second from 934 nodes without it. [A later entry](meridian-on-many-machines.md) has the cause, and what came next.
