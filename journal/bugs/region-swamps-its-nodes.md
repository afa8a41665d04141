# A region's pause stopped the runs, and its return put all services behind

**The fix has not run at full size.** It has run only in the simulator and on one machine.

## How it showed

We found it ourselves, in a trial at two billion edges: 48 nodes, 51 services in 17 regions, 400,000 updates a second. One region's three services were paused for 40 s.
The [earlier fix](../lost-region.md) had been tried with a limit on each service's link. Here the limit was a node's link, which all services share.

- At the pause the other 48 fetched that region's rows from a few nodes. Those sent up to 240 MB/s, their peers gave them up, and runs stood still for 9 s.
- At the return one node went from 39 to 185 MB/s. Within a second the six other services that we looked at had the same slow step, of 368 ms. Their next took 3 to 9 s for two versions, and every later one 3 to 16 s. After 50 s all were 10 to 20 s behind.

## Causes

| | Evidence |
|---|---|
| A push that was 300 ms late counted as missing, so all mirrors fetched from the node that was late. | The step of 368 ms, and the simulator |
| One partition's gap made a gap of every push that was still on its way. | Reading |
| A step of over 5 s left the anchors behind. All leaders stopped pushing, so the next step was a longer gap, in all partitions. | The steps' lengths, and the simulator |
| The mirror did not pin a gap's older end, unless that was the version shown. The leader's pin moved with its next gap, so rows could come whole. | Reading. Services took in ten times their pushes. |
| Nothing bounded what all mirrors' windows asked of one node together. | The nodes' output, and the simulator |

Two guesses were not borne out. Whether a push is skipped depends only on its own connection, so paused clients do not cause that for others. And nodes cannot have dropped all anchors for lack of room, since the paused services took in under a tenth of their caches. They may have dropped some: the trial has no figures for it.

## The fix

- **A mirror waits for late pushes** while their leader answers and a push has come within 2 s. It gives up on a silent leader after 300 ms, as before. A gap is read only where there is one.
- **It renews its anchors during a long step,** as long as pushes are under 3 s late and it has room for them. Before a catch-up it waits until leaders push again, so all that follows the catch-up's target gathers in the inflow.
- **It pins both ends of a gap,** at all replicas.
- **A node paces the fetches that have a lane** (`FetchPace`), two at a time. The rate starts at a 128th of its heap a second, or 32 MiB/s at most. It grows by an eighth in each 100 ms in which it is used up, and halves if most round trips to peers were 20 ms over twice their shortest. A first fill and a mirror's own misses are not paced.

No frame is new. A fetch that can wait has an odd `mostBytes`, which a node of 0.7.0 takes as any other.

| Other options | Verdict |
|---|---|
| A fixed rate | Too low for a refill, or too high for a thin link. |
| Narrower windows in the mirrors | No mirror knows how many others there are. |
| Bound what waits in the node's connections | The queue is in the kernel and beyond it, where the node cannot see it. |
| Subscribe again from the catch-up's target | Built first, in "Let a mirror wait for late pushes, and catch up only once". The versions after the target are gone in 1.5 s at most, so it is a race. Half of the mirrors still had a second gap, though the wrong guess below had its part in that. |

A wrong guess: a move of the anchor counted as its renewal. But the first move after a pause is to a version that is gone, so leaders went on skipping for 3 s.

## The check

`MirrorCrowdTest` has nine mirrors on four nodes, each with one queue of 800 kB/s for all that it sends. Most rows change every few seconds. Times are simulated.

| | Before, 4 seeds | After |
|---|---|---|
| One node's pushes are late for 1.5 to 3 s: steps with a gap | 9 to 244 | 0 |
| Three mirrors return over thin links: gaps of each | 2 to 3 | 1; in 2 of 8 seeds a second in one partition, whose pushes were over 3 s late |
| Three return and fill: the others' worst freshness | 1.3 to 2.2 s | 0.3 to 0.4 s |
| All fetch from one node: worst freshness | 1.8 to 3.5 s | 0.2 to 0.4 s |

The pace gives the last two rows: with only the mirrors' changes they were 2.0 to 2.7 s and 1.7 to 3.5 s. The simulator did not show a collapse without end, only its links. No test fails for the pin of the older end alone.

## What it costs

- A leader that answers but pushes nothing holds a mirror up for 2 s, not 300 ms.
- Where peers are late for other reasons, such as stolen processors, fetches with a lane stay at the starting rate. They never go below it, so a slower link is guarded only by the mirrors' windows.
- A step without a gap sends nothing more than before. Its time on real processes was not compared.
- A mirror has one window for all nodes, so one slow node still slows its whole catch-up. Whether a region is fresh within 5 s at full size is not known.
