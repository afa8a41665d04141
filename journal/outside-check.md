# A check from outside

## The problem

The simulator and `blackboard chaos` were written beside the product, so they share its idea of what is right.
A mistake in that idea passes both. `audit/` was designed from the requirements and the manual only, in another
language, and talks to the product as a user does.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| How to prove a serial order without the product's trace | Search for one; have the program write it down | Each receipt carries its step at both accounts. The check is then a topological sort and a replay, and every scan can be placed in that history. |
| What to do with a call whose outcome is unknown | Allow both outcomes; retry under its key until it is answered | Retry. Every account is then exact, and the keys get tested thousands of times. One stream of writes has no key and no retry, and may land once at most. |
| How to cut nodes off | Network namespaces; proxies | Proxies need no root and no credentials. A proxy must know who is calling: it asks the kernel for the one socket, since `/proc/net/tcp` lists every socket of the machine. A cut holds bytes back and delivers them on healing, as TCP does. |
| How to know that a checker can fail | Handwritten histories; a real record, doctored | A real record, so that the test cannot drift from what the clients write. A verdict also fails when any of its counts is 0. |
| How to check Meridian at 40,000 updates a second | Run `meridian bench` beside the faults; drive it from here | The benchmark came first. But its checker is the product's own, and an exit code does not say how much it checked in an outage. Python turned out fast enough: 225 requests of rows and 500 pipelined batches of lookups a second. The rows are too many to record (54 million in 20 minutes), so client and checker both derive them from the generated file, and the record keeps a bit mask for each run. |

## What it found

**Pausing a rule gave wrong answers.** The first run, a minute long, found 27 of 967 Meridian answers inexact. All
fell in the seconds in which one of its rules was paused. The runtime treated a paused rule as absent, so runs
went on ending without its tasks, and `await` said `finished` with tokens still waiting. The simulator paused
rules too, and saw nothing wrong, and one test and the manual stated this behaviour as intended. Only a check
that holds "exact for its run" against everything an operator may do could see it.

A partition that holds a trigger of a paused rule now says so in its report, in the place of its next stage. The
coordinator then opens no stage and ends nothing. The price is that reads of a space with runs wait until the rule
is resumed. Holding every run while any rule is paused was simpler, but would stop a space for a rule that has nothing
to do. A restore creates its space with all rules paused and needs runs to take its tuples in, so a space's first
revision is exempt. `UpgradeTest` has the case.

**`stale=ok` lookups hung in an outage.** 7 of 206 got no answer in 3 s while four of five nodes were dead. A
service that called itself warm had not fetched the origins, so the first lookup from each needed the cluster.
Warming now includes them. Reading that code showed a second cause: a mirror published a new view after 3 s even if it
could not fetch the rows that had changed. It now keeps the old view. A third was that it dropped a changed row that
had gone two minutes unread, even with room to spare.

A row that is not cached still needs one replica of its partition. That is so for a graph larger than the cache,
and for an origin that was added since the service started and has not been asked for.

The second pass added the Java client, the examples, five more faults, and runs on six TLS nodes whose faults did not
wait for the cluster to heal. Those runs and a newcomer's mistakes found the rest.

| Finding | Seen as | Fix |
|---|---|---|
| With no locale, as under cron, `blackboard write` saved `café` with two replacement characters and exited with 0. | A `read` of that text found nothing. | The launchers choose UTF-8 when there is no locale. |
| JSON with half a surrogate pair was saved as `?`. | It read back changed. | It gets 400. A Java string still becomes `?`, as the manual now says. |
| A node that came back on an old disk answered a read with 404, "no space has program". Its client asked for the program of its old map, some 25 upgrades behind. | One call in 119,761; `errors` caught it. | A space opens even if the node asked is many revisions behind. |
| Just after a TLS node restarted, its peers logged a client's frame that made no sense. | Five lines in nine minutes. The first guess, a greeting lost in a pause, was wrong. | Frames that were read along with a refused greeting had been taken for a client's. The last run logged none. |
| At a load average of 100, `cluster drain` over TLS said that no node answered, while most served. | Six of eight, and three of seven. | The key is decrypted once, not for each handshake, and a drain outlasts a slow round of connections. It was not tried again at that load. |

## What was wrong with the check

Two runs with `--bench` never became healthy again: nodes connected and dropped each other for minutes. The first
was put down to a load average of 1,100. The second was on a half-idle machine, where the nodes were nearly idle
and the check's own process used two cores. Its proxy searched every process's open files for each new connection, so
after a cut the greetings timed out and the connections were made again. The search is now made only during a
cut, and one serves all that wait. Neither run reached its verdicts; the second had come through 15 faults, and its
benchmark found 2,995 answers exact. Two more runs failed with "address already in use", on machines whose
kernel hands out ports from 16,384; the check now reads that range.

Two new workloads first reported the product for doing what the manual says. One repeated a call after it had dropped
its space. The other died when a full disk refused a write; it now demands that the refused write never applies.
It died again on separate machines, when a write that a power cut had left in doubt met a full disk and rightly ended as
unknown. Such a write may now apply once or not at all, which is a subset sum over the doubtful numbers.

`cluster status` once took 7.9 s against its promised 5, at a load average of about 500. It kept the limit in every
other run.

## The runs

All but the first had the fixes to the product. The check also tried the tutorial, credentials, backups, `scale`
and `remove` as the manual gives them, and found nothing untrue.

| Run | Faults | Calls | Transfers | Meridian answers | Result |
|---|---|---|---|---|---|
| One overloaded machine, 8 minutes | all 15 | 110,280 | 8,203 | 7,796 | The two findings above. |
| `audit/run` on 8 cores, 4 min 54 s | all 15 | 104,093 | 13,330 | 6,971 | 26 of 26 kept. |
| `--power`, 90 s | power cuts of one, three and all; four disks stalled; four nodes killed | 17,786 | | | 25 kept; `minority` was not exercised. |
| `--bench 3000`, 2 minutes | two cuts; four nodes killed | | | | 27 of 27 kept. |
| Five machines of 2 cores and a client's, TLS, 10 minutes | see below | 149,131 | 15,474 | 13,068 | 23 of 23 kept; the other three need the check's own faults. |

The separate machines were virtual. They lost power, with their unsynced writes, singly, three at once, and three times all
at once. They were split, cut off one way in each direction, and each cut off from each; given slow disks and
a lossy link; paused; and one was wiped. Beside the check ran `meridian bench` at 1,500 updates a second with nine
storms at the hub (2,847 answers checked, none wrong), and `bench relay` over and over: 32 runs of two million tasks
were exact, and one could not start because every node was off.

Two later full runs kept 26 of 26: at 0f0de6f, and at 5dd82d3. In the second, the check's own
pool of processes hung while ending, so its verdicts come from `audit/run check` on the same record.
No run has hung since.

### The second pass

| Commit | Where | Load | Faults | Result |
|---|---|---|---|---|
| 434b818 | One machine, `--power` | 12 minutes at 2,000 updates a second | 26 | 34 of 35; `progress` failed on the check's own Java client. |
| 8b990bf | Six TLS nodes on one machine | 10 minutes at 2,000 | overlapping, by a script | `errors` broken by the 404 above. There was no outage to judge. |
| 4200033 | The same | the same | the same | None broken; again no outage. |
| f0d2955 | Separate machines | 10 minutes at 40,000 | about 60 | 30 of 31; the check's own Java client again. |
| 39402e0 | One machine, `--power`, 16 cores | 7 minutes at 40,000 | 26 | 35 of 35. |
| 39402e0 | Separate machines | 20 minutes at 40,000 | 134 | 31 of 31. |

On the separate machines a fault began about every 9 s,
whether or not the cluster had healed. Only a wipe, an old disk, damage or a drain first waited for health, since the
promises allow one bad disk at a time. After about half of the power losses a node kept its witness. A real reboot loses it,
but keeping it is the harder test of syncing: the node then trusts its disk at once.

Bursts of power losses cost the most. In the worst stretches fewer than 1,000 updates a second were saved for 20 s, while `stale=ok`
lookups went on. `bench relay` ran beside it 104 times: 103 were exact, and one stopped with a clear message at a full disk.

## The third pass, for 0.2.0

The second pass left three gaps: a graph of only a million edges, a whole rate in only 55% of the seconds, and promises
that no client tried. Dijkstra moved from Python to a Java helper, which made 10 million edges and more possible.
Fifteen verdicts were added, among them runs, stages, guards, absence, parked tasks, queries, monitoring and a full heap. A run can now
begin on 0.1.0, whose folders then also serve as the old disks.

### What it found

Neither fault gave a wrong answer. Both were in features that no client had used under faults.

**A node's HTTP API hung for good, and the check nearly missed it.** The first run kept `progress`, since every client
went on at another node, and the cluster called itself healthy. The only sign was that the run ended 80 s late: one deploy had waited out
its 120 s. Listing every attempt of over 15 s showed one node that had answered nothing since just after a cut was healed.
The first guess, a deadlock between two deploys, was wrong. The check now asks every node for `/health` after each
fault and has a silent one dump its threads. Fourteen cuts later it had the client's thread spinning in a socket write.
A query ended on a thread of its own and sent its last message from there, racing with the client's loop. Queries
now end on the loop, and the network throws if any other thread sends or schedules, which guards against the whole kind.
`no-hang` is the verdict that was missing, and a stack trace in any log now fails the check too.

The lesson: clients that fail over hide a dead server, so a check must also ask each server by itself.

**A wiped node that waited to join failed its health check.** With no majority to admit it, `/health` and `/metrics` gave 503 for as
long as it waited, so a liveness probe would have killed it again and again. They now give 200, and `/ready` gives the reason.

Besides, `-Xmx500m` stopped a node from starting, since its initial heap was larger.

### Why the whole rate held in only 55% of the seconds

The old record could not say. Each request now records when it was due and how late the driver's thread woke.

| Suspect | Evidence | Verdict |
|---|---|---|
| Python is too slow for the load | It woke 0.01 to 0.06 s late at worst, even at a load average of 100. | No. |
| Python is too slow for the proxies | The one process that carried all the nodes' traffic used a whole core. | In part, on one machine. Each proxy is now a process, and a service may see 8 cores in place of 4. |
| Too few requests in flight | 32 feeds each had to get a reply every 160 ms, and the median took 60 to 300 ms. | In part. There are now 64 feeds, and 24 connections for lookups. |
| Other work on the same cores | At a load average of 100, no second of 1,013 had the whole rate, and the services refused with 429. On 16 quiet cores it held through a kill and three pauses, but for about a second in each pause. | Yes, on one machine. |
| The faults themselves | Without a majority the rate is 0, as promised, and the faults came back to back. | Yes. `rush-rate` now judges the seconds between faults, and counts the others. |

### What was wrong with the check

A power cut once left the disk dead. Another program's sandbox had copied the mount table and kept the old loop device
alive, so mounting the image again gave the same shut-down file system. Each mount now takes a new device.

The first `rush-rate` counted requests by the second in which they were due. At a low rate that count varies by more than
the 5% allowed, so each request is now spread over its interval.

On the separate machines, the command that should have removed a node's witness after half of the power losses failed silently in the
first run below. Every node there trusted its disk at once, which tests syncing but not a reboot. The second run did both.

### The runs

| Commit | Where | Edges | Faults | Seconds at the whole rate | Result |
|---|---|--:|---|---|---|
| 23b7c44, from 0.1.0 | One machine, load average 100 | 10M | 27 | 0 of 1,013 | 46 of 48: `monitoring`, `rush-rate`, and the hang that no verdict named. |
| 7f28a98 | The same, three times the queries' threads and far more upgrades | small | about 30 cuts, pauses and outages | | No hang, nothing broken. |
| 7f28a98, from 0.1.0 | The same, at 1,000 updates a second | 250,000 | 28, with a full heap | | 50 of 50. |
| 7bd48a2 | One machine, load average 90 | 10M | 26 | 158 of 882 | 48 of 49: `rush-rate`. |
| 104f1d7 | One machine, load average 60 | 10M | 26 | 416 of 680 | 49 of 49. |
| 104f1d7 | Separate machines | 20M | 15 minutes of them | 862 of 1,068 | 43 of 43. |
| 7bf6e6c | One machine, load average 90 | 10M | 26 | 183 of 838 | 47 of 49: `rush-rate` and `monitoring`. |
| 7bf6e6c | Separate machines | 20M | 32 in 9 minutes | 428 of 607 | 43 of 43. |

On separate machines no second between faults fell short, and the driver was never late. So there the rest is the cost of the faults.
One more run of 104f1d7 was started by mistake beside a cluster of 1,000 nodes, and was stopped before its verdicts.

Both last runs were repeats: the simulator had found that a power cut could make the log drop entries, with seed
86573. This check had passed that commit twice, so it is no stand-in for the simulator.

**Still open.** The fix of `/health` left a gap of about 0.4 s, between the end of a node's wait and its first answer. One request fell
into it in the last run, and got 503.

Not covered: a clock that runs fast, `cluster remove` of two nodes, and more than 80 nodes. The limits on the time of
recovery from one death are not judged here.

## The last runs for 0.2.0

Both ran commit 7bf6e6c with `--rate 40000`: 40,000 updates a second, 5,000 more at a hub of 200,000 edges, and 50,000
lookups. The other workloads ran beside it. No answer was wrong and nothing was lost.

| | One machine, with `--power` | Separate machines |
|---|---|---|
| Nodes | 5, sharing 16 AMD EPYC cores with the clients | 7 virtual machines of 8 cores, and 4 for services and clients, with TLS through tunnels |
| Edges | 10 million | 20 million |
| Faults | each of the 26 kinds once | 32, below |
| Seconds of load; of them at the whole rate | 838; 183 | 607; 428 |
| Seconds between faults; of them at the whole rate | 43; 19 | 49; 49 |
| Updates, all replayed | 29.1 million | 24.4 million |
| Lookups; of them compared with Dijkstra | 41.6 million; 20,450 | 30.0 million; 15,210 |
| Calls recorded, of all workloads | 440,463 | 465,887 |
| Verdicts kept | **47 of 49** | 43 of 43; the other six need the check's own faults |

Two verdicts were broken on the one machine:

- `monitoring`: a restarting node answered one `/health` with 503, just as it began to serve. `NodeCommandTest` now covers that moment.
- `rush-rate`: other work kept the load average near 90. With less beside it, the commit before (104f1d7, which differs only in how the log is
  trimmed) kept all 49 verdicts, and the whole rate in all 42 seconds between faults.

The separate machines had 12 power losses (5 of one node, 3 of several, 3 of all, 1 of a service), 6 cuts (2 of them one way),
2 pauses, 2 wipes, 2 old disks and 2 drains, and one each of a kill, damaged files, a slow disk, a full disk, a lossy link and a clock
set a day ahead. Both drained machines joined again as new nodes, and programs were upgraded 124 times.
