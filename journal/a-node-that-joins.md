# Why a joining node slowed everything, and it was not the disk

## The problem

At 40,000 updates a second on 50 million edges, a fourth node's joining kept freshness over 1 s for 22 s,
with acknowledgements of up to 680 ms. All nodes shared one disk, so the copies and their checkpoints were
the first suspect, and the plan was to pace them by the measured delay of the log's syncs.

That guess was wrong. On 10 million edges the join was harmless (worst freshness 590 ms), so the large graph
was run with a line logged for each slow sync, slow turn of a partition, copy, handover and collection.
The disk took 150 to 470 MB/s during the copies, and almost every sync over 40 ms lay inside a pause of
its own JVM. No pacing was built.

## The two causes

1. **The newcomer's collections.** Its heap grew from 1 to 17 GB, and each young collection copied about
   350 MB into pages that had never been touched. On this virtual machine that took 200 to 500 ms, once a
   second, for over 30 s; the older nodes paused for about 45 ms. It was given three leads within 13 s,
   because a moving leader's replica took its lead with it, and every run waits for every leader.
2. **Its first tasks.** A follower runs no rules, so they start interpreted. With the first cause gone, the
   first two turns as leader took 432 and 253 ms. In stack samples about a tenth was loading classes, and
   most of the rest was the rules' own loops.

## What was tried

One run each, on 16 cores of a machine that had other work, with 10,000 lookups a second. Milliseconds; each
figure is the worst p99 of any second.

| | Leads only after its copies | Heap touched ahead | Heap's growth bounded | Practice | Freshness | Seconds over 1 s | Acknowledgements |
|---|---|---|---|---|--:|--:|--:|
| before | | | | | 2,114 | 9 | 901 |
| | yes | yes | | | 1,606 | 2 | 692 |
| | yes | | yes | | 561 | 0 | 98 |
| **kept** | yes | | yes | yes | 483 | 0 | 145 |

The first row's 901 fell in a stall that also held up lookups, and may not be the join's; its next worst is 651.

- **Leading only after the copies.** Planning moves followers' replicas first. A leader that must move passes
  its lead to a replica that stays, and leaders are balanced once a node has no moves left. The price is that
  a new node brings no relief until then, 22 s here.
- **Touching the heap ahead.** A thread called `madvise(MADV_POPULATE_WRITE)` on up to 2 GB beyond the old
  generation. It worked: once the copies had ended, pauses were 45 to 55 ms in place of 220 to 410. But it needed
  the heap's address from a diagnostic command, and Linux 5.14. Commit 7d280ba has it.
- **Bounding the heap's growth** with flags (commit bbded90) came from work on the first minute
  after a load, which has the same cause. It leaves pauses of up to 180 ms, mostly while the node only follows.
  That is enough, so the thread was removed. `AlwaysPreTouch` was not tried: it would cost every node its whole
  heap at the start.
- **Practice.** In the second before it asks for its first lead, the node leads a fork of its replica with every
  stage open, and drops the result. Freshness around the first leads was 416 and 428 ms with it, and 561 and 1,606
  without. That is few runs, and they differ in other ways too, so the gain is likely but not sharply measured.
  It warms only rules whose triggers are waiting in the committed state, which suits a space that works in runs.

The run that gave 428 is not in the table. Four heaps of 18 GB ran the machine out of memory before the handover,
and the kernel killed an old node. The answers stayed exact.

## From 3 nodes to 12 to 4

An earlier run had shown lookups of 67 ms in its worst second, on a busy machine where the service had no cores of
its own. It answers from its mirror, so once it has them a resize does not reach it;
[performance.md](figures-before-0.5.0.md#changing-size) has the figures. These are all the runs with four kills, in
order. Each figure is the worst p99 of any 10 s, and each run checked 204 answers and found none wrong.

| Run | Lookups in the 20 s before | During | After | Freshness | |
|---|--:|--:|--:|--:|---|
| 1 | 54 | 24 | 2.9 | 440 | Other work used the service's cores, so the lookups say nothing. |
| 2 | 93 | 57 | 4.9 | 1,270 | Slow before anything moved; other work is suspected again. |
| 3 | 135 | 4.4 | 3.9 | 2,261 | The 135 is one stall in the first second, in which the driver was late too. |
| 4 | 3.6 | 3.9 | 3.4 | 1,155 | After the change below. |

Run 3 showed two nodes leading before they had loaded their copies. After a kill, the election can go to a replica
that is about to leave, and it handed over to the last node in its target, which could be the newcomer. It now picks
the voter of longest standing. Whether the remaining 1.2 s is only nine cold JVMs on ten cores was not looked into.

## A node that returns

Later, two of four runs with kills had acknowledgements stand still for 2 s, and freshness reach 2.3 and 3.4 s. Both were first
put down to something else: two kills close together, and other work on the machine. But each began in the second in which a killed
node started serving again. Reading the code gave the likely cause, which no trace confirmed. A leader that must leave hands over to
the voter of longest standing, and a restarted node's log is current seconds before its state has loaded.

Making the leader wait 5 s for such a node failed ten of `HostTest`'s storms, whose moves then ended late. Now it only comes last in
the order.

| Run | Build | Worst freshness, ms | |
|---|---|--:|---|
| One machine | before | 602 | |
| Twelve machines | before | 2,310 | From the second in which node 2 returned. |
| Twelve machines | before | 684 | With the kills further apart. |
| One machine | before | 3,424 | From the second in which node 1 returned. Other work also held lookups at 131 ms. |
| One machine | waiting 5 s | 840 | |
| One machine | last in the order | 1,114 | Acknowledgements took at most 276 ms. |

Two runs without the stall are weak evidence, since half of those before had none.
