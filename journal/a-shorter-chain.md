# A shorter chain

## The problem

On [many shared machines](a-thousand-nodes-at-full-load.md) a stage's last partition computes for 3 to 11 ms and takes 50 to 110. Fifty million edges in 256 partitions had seven stages in a row, and each waited for its slowest machine.
This is the path from an acknowledgement to a service, with the means of a run on 320 nodes of 16 machines. A commit is two hops and a sync, and needs the leader and the quicker follower.

| Step | Hops, commits | Waits for the slowest of | ms |
|---|---|---|--:|
| Until the run is cut | | | 100 |
| The coordinator logs the cut, and tells the door | 1, 1 | 3 machines | 15 |
| The door passes its rows on, and reports | 1, 1 | 3 | 28 |
| Subtrees: the opening and, by a relay, the tuples; the work; the report | 2, 1 | 169 leaders, their followers and relays | 118 |
| Levels 2, 3, 4 and 5, likewise | 8, 4 | 46, 23, 11 and 5 | 82, 65, 61, 56 |
| The root | 2, 1 | 1 | 22 |
| In line for a tier | | | 24 |
| The coordinator logs the end. Each partition hears of it, pushes the run, logs the end and reports. | 3, 2 | all 256, but most have done so already | 74 |

**That layout did not work ahead, and could not have gained by it.** Its subtrees had 2,000 vertices, so that a busy town spread over many partitions. Each partition of the next tier then held 35 cells, whose children lay on nearly all 169.

**A stall in one tier holds up the other runs in two ways.** Runs queue before that tier, and none is cut meanwhile. And a run is announced only when every partition has said that it did not tear it, which an early tier says with its report of the next run.

## What changed

1. **A wide space has taller subtrees.** From 128 partitions on, or 48 on many nodes, it no longer needs even one subtree for each. Fifty million edges get level 3, as on 33 partitions, where six such subtrees to a partition carry 400,000 updates a second.
   Two tiers go. A subtree's partition sends to one parent where it sent to dozens, and a parent waits for about eight children. So these spaces now work ahead, with the one door and the short pace that they had.
2. **A report from before a seal counts,** if it says that its partition had accepted every chunk that the seal names. The seal used to cost each tier a round trip to all its machines, one tier after another, however early the work was done.
   A partition to which nobody has sent lately does not wait at all. The list of accepted chunks is new on the wire, so this waits for `cluster finalize`.
3. **An opening names only its own run's chunks.** The door is runs ahead of the top, and sends to every level. Each opening had its partitions store those later chunks, in an entry for which the run waited.
4. **Runs keep apart by the median of a tier's last five times,** and not by the last.

## Figures

The simulator ran 256 partitions on 48 nodes, with a tree of cells like the map's and a mirror. Each node lost time as in `tools/noisy.py`: 18% at the median, in stops of 12 ms.
A hop took 1 ms, a sync 1 and a batch 2, and tasks took no time. Every row had the same four draws of 24 s. Times are in ms, from a write until the mirror shows it. The p99s rest on one or two handovers each, and mean little.

| | p50 | p90 | p99 |
|---|--:|--:|--:|
| Six tiers, before all this | 346 | 464 | 624 |
| Taller subtrees, with 3 | 261 | 361 | 512 |
| And working ahead | 253 | 352 | 480 |
| And 2 | 239 | 334 | 474 |

With 2, a partition's report and its seal often cross, and it then reports twice, as it always did.

## Is the spacing right?

The run on 320 nodes was replayed, with each tier's real times and stalls, under other rules. Today's rule gave 590 / 1,760 ms, where 572 / 1,923 were measured.

| Runs keep apart by | Runs | p50 | p97 | p99 |
|---|--:|--:|--:|--:|
| Nothing, but none is cut while one is in line | 1,440 | 662 | 1,332 | 1,812 |
| The slowest tier's last time | 1,387 | 614 | 1,196 | 1,688 |
| 1.25 times that, as before | 1,209 | 590 | 1,262 | 1,760 |
| **1.25 times the median of five** | 1,218 | 600 | 1,156 | 1,648 |
| 1.25 times the median of nine | 1,230 | 600 | 1,250 | 1,864 |
| 1.5 times the lesser of two | 1,163 | 598 | 1,154 | 1,616 |

**The guess that tiers which only wait need no spacing was wrong.** A tier takes one run at a time whatever it spends the time on. The tail's differences rest on a few stalls, and are hardly more than noise.
The median was kept since that run shows the subtrees idle for 400 ms after a stall of 676 in another tier.

## A death

The simulator killed the leader of one partition after another, with no theft. Each cell is the worst freshness around a death, in ms, where calm seconds have 165 to 190.

| The node led | Killed, of 120 nodes | Silent, of 120 | Killed, of 48 | Silent, of 48 |
|---|--:|--:|--:|--:|
| A subtree or an upper cell | 176 to 203 | 374 to 492 | | 350 to 436 |
| The door | 180 to 191 | 394 to 421 | | 423 to 506 |
| The coordinator | 202 to 208 | 455 to 485 | 254 to 314 | 492 to 578 |

So a death costs the time until it is noticed, once, and little else. **The guess that a new coordinator's question is dear was wrong:** among 120 nodes it adds about 20 ms.
Among 48 its first probes took 130 ms to leave, where the last coordinator's had taken 30. Such a cluster kept no [standby links](a-thousand-nodes-at-full-load.md#3-a-new-leaders-handshakes), and a node dials two others at a time. The question was left as it is.

On the 320 nodes the deaths themselves hardly showed. Their cost came later, in the 45 s before a rebuild, when a group needs both of the replicas that it has left.
One of those stood still for half a second, its leader resigned, and two groups then took 0.9 s to elect the same leaders again, while the link came and went.
A candidate asked again for a trial vote when a voter came back, but not for a real one, and so waited for its next attempt. It now asks for both.
In 60 simulated groups of two whose follower stalled three times, the worst waits after the last stall were 595, 483, 368 and 140 ms, and are now 364, 126, 101 and 59.

## At two billion edges

A run of 600 s on 48 nodes, with a death and a join, had changes 2 to 4 among many others. By the timeline's samples freshness was 477 / 959 ms, and acknowledgements 29 / 99, before the door's rest was shortened. The drivers' own count gave about 480 / 1,050, so the limit was narrowly missed.
The last partition of an upper tier waited under 1 ms for its opening. No run around the death took over a second, counting its wait for the cut and for the last service. Of 5,248 runs 25 did.

| Seconds | Such runs | What held them up |
|---|--:|---|
| 188 to 190 | 4 | The door; 36 nodes' subtrees then waited 400 ms for its tuples. |
| 247 to 295, from the rebuild's start | 11 | Four nodes paused once each for 210 to 320 ms, and the coordinator's for 304. One subtree waited 585 ms for its tuples. |
| 462 to 464 | 5 | The joiner's first lead, while it paused for 75 to 120 ms twice a second. |
| Others | 5 | |

**Rebuilding still stalls runs, and the cure that was tried failed.** The guess was that a new copy loads at full speed, and one collection then copies it all. "Load a new copy no faster than it was sent" paces that.
Four nodes on four cores of a crowded machine rebuilt a dead one's replicas of 8 million edges. These are the worst freshness and the longest pause, in ms.

| | Paced | As it is |
|---|---|---|
| 12 partitions, heaps touched in advance | 1,073; 91 | 1,376; 45 |
| 3 partitions, heaps that grow, twice | 2,293; 272 and 2,736; 329 | 2,310; 145 and 4,112; 950 |

The machine's own noise is larger than any difference, and a copy that loads for longer cannot lead for longer, so it was taken out again. The pauses begin with the transfer, before any loading.
They were also far shorter where the heaps had been touched, though with other partitions, so that is the next thing to try: a node could touch room for a copy when it is offered one.

## What a write waits for

With one door a write takes one commit, and waits for no cut. With three, its key's home is mostly another door, so it takes two commits, and the slowest of three.
On the same 16 machines the median was 37 ms with three doors whose commits took 9, and 32 with one whose commits took 15. So a wide space has one door.

There were 31 seconds in which a sampled write to the one door took over 100 ms. The twelve with five such writes or more all had a handover of the door, or a door whose machine was losing a seventh of its time or more.

The one wait by design is [the door's rest](writes-that-share-an-entry.md) of up to 16 ms between entries, which was meant for spaces in which every partition takes writes.
Three nodes on four shared cores took 60,000 updates a second, with the rest switched every 5 s for 90 s.

| The longest rest, ms | Acknowledgements: p50 | p90 | p99 | Nodes' cores | MB/s written |
|--:|--:|--:|--:|--:|--:|
| 16 | 15.9 | 32 | 75 | 1.60 | 68 |
| 4 | 6.7 | 26 | 58 | 1.78 | 96 |
| 0 | 5.4 | 31 | 84 | 1.69 | 100 |

Those bytes matter where three nodes share a disk, and not among many. So the rest is now 4 ms only where the first tier has at most a 24th of the partitions.

## Would a mistake in the seal's check be noticed?

A reviewer found none, and then planted some. One that let any accepted chunk stand for all passed 150 seeds of the focus `ahead`, though `WorkingAheadTest` caught it.
Two that ignored a channel's count, or its receiver, passed that class too. `ReportsBeforeSealsTest` now catches each.

Reports in tiers pass through a parent only above 256 partitions, which no campaign has. With the tree's fan-out cut to two for the trial, 150 seeds of `ahead` passed on 10 to 19 partitions.

## Not built

| Idea | Why not |
|---|---|
| A tier hears of its end once the last tier has entered the run ahead, and not only at its seal | Built, in "End a run that was done ahead without a round of seals", and taken out again. Under harsher theft it gave 406 / 637 ms against 402 / 635, for a tenth more entries: the next run's opening mostly comes as soon. |
| Every tier that works ahead logs that its cut has passed, so that no announcement waits for it | Tried in the simulator. It gained 8 ms at the median in one layout and nothing in the other, since services still wait for each leader's push. It costs an entry and a report. |
| Announce without the reports of the end, if the cut passed in less time than a partition waits before it tears | A version would then be whole only while clocks behave. |
| The subtrees enter a run before the door has cut it | Their writes and takes would wait for that cut. It is a third entry in each run, to save at most 30 ms. |
| End a run without its slowest partition | A write is in the run that its acknowledgement names. |
