# A layout for each graph

## The problem

At two billion edges and 400,000 updates a second, [a run took 1,050 ms](two-billion-edges-within-limits.md) on nodes that were a third busy. Levels 0 to 5 took four barriers, because the loader scattered children away from their parents.
Each upper tier had two levels, and runs keep further apart than the slowest tier takes, so large runs kept themselves large. A keyed request took two commits, and waited for three doors and for sixteen partitions at each cut.
Above 384 partitions there were no doors at all.

On one machine of 32 cores, only six of the twelve partitions held leaves. That stopped 400,000 updates a second with 20 cores idle.

Meridian had ten programs, which differed only in their tiers and doors, and none fitted either case.

## One program

A program takes no arguments, and a space's tiers are fixed by its first program.

| Option | Verdict |
|---|---|
| An eleventh program, for tall graphs | It would suit one height and one count of partitions. |
| One program of eight tiers for all | An empty tier still costs a commit and a barrier in every run. |
| Arguments as a feature of the runtime | Every place that loads, compares or rolls back a program would have to carry them. |
| **The loader writes a class of one statement,** which passes the numbers to the shared code | Chosen. Nodes see an ordinary jar. Nine programs are deleted, and old spaces open through the same `Blueprint`. |

A client must know the blueprint without downloading the program. The space's layout has the shares, and the other two numbers are the end of an empty table's range of keys. So no deploy can change them.

Two ways to do without the local level as a number were given up. Raising the levels in cells' names, as the loader did by one, would mislead the code that judges a cell's size by its level.
Taking the tier from a cell's place leaves the last tier with an empty first stage.

The pages of ids left tier 0, which would otherwise hold gigabytes on two partitions.

## One commit for a request

A write that goes only to its key's home carries the key's use along, and the leader stores both in one entry. If the key has another use, the write is refused and the client takes the two steps as before.
Sending the two requests side by side would have saved the same commit. But the client would have had to combine two outcomes, and the door would still serve two calls.

A door need not hold its acknowledgements during a cut if its only companion is the coordinator, which has committed the cut before it tells anybody.

A service packs the rows before it sends them, with 8 bytes for each in place of 20. The door used to do that, after it had logged them on three replicas. Paired tiers keep the long form, since a repeat must have its first attempt's tuples. This was not timed alone.

## On 32 cores

Fifty million edges, three nodes and 2,000 lookups a second. One build ran every row, with switches for the old layout and the two commits. Each row is one load, with 12 s at each rate and no answers checked.
A cell has freshness p50 / p99, then acknowledgement p99, in ms, and then the nodes' cores. The host had other tenants, and the last column has the seconds for which the machine's cores waited for it.

| Layout | Partitions | Commits | 40,000 a second | 160,000 | 400,000 | Wait |
|---|--:|--:|---|---|---|--:|
| Paired | 12 | 2 | 307 / 461; 44; 3.1 | 1,819 / 2,425; 266; 7.0 | 13% refused | 694 |
| Paired | 24 | 2 | 379 / 709; 130; 4.2 | 856 / 1,212; 230; 8.6 | 6% refused | 718 |
| Local level 2 | 33 | 1 | 299 / 434; 42; 3.5 | 422 / 627; 63; 7.6 | 514 / 729; 78; 11.8 | 159 |
| **Local level 3** | **33** | 1 | 229 / 360; 30; 2.6 | 334 / 473; 52; 7.1 | 397 / 578; 55; 10.9 | 78 |
| Local level 3 | 24 | 1 | 240 / 371; 29; 2.7 | 356 / 522; 56; 7.2 | 518 / 1,237; 163; 11.7 | 438 |
| Local level 3 | 24 | 2 | 244 / 377; 39; 2.8 | 332 / 473; 49; 6.6 | 440 / 606; 54; 10.7 | 2 |

**The old layout had the two worst hosts, so these rows overstate the gain.** An earlier series on this kind of machine gave it a freshness p99 of 1,532 to 1,663 at 400,000, on 12 partitions.

- The first rule asked for eight subtrees for each partition, which gave level 2 on 33 partitions. Level 3 has six, and was better at every rate, so the rule now asks for five.
- The single commit shows no gain here. A commit takes a few milliseconds on one machine, and the host hides that.

## On noisy nodes

`tools/noisy.py` ran six nodes of two cores, with 20 million edges on 24 partitions and 80,000 updates a second, for 20 s. The service and the driver shared the same twelve cores. The second pair also had leads that follow stolen time, and its 70 checked answers were exact.

| p50 / p99, ms | Freshness | Acknowledgements |
|---|---|---|
| Paired tiers, two commits | 750 / 1,450 | 78 / 334 |
| New layout, two commits | 541 / 897 | 32 / 139 |
| Paired tiers, two commits | 795 / 1,450 | 63 / 189 |
| New layout, one commit, packed rows | 864 / 1,352 | 31 / 158 |

So the one door halves the median acknowledgement. **A gain in freshness is not shown on this rig,** whose processors are the limit.
In the second pair, the leaves' tier took 303 ms in both layouts, and its last partition waited for a thread for over half of that. The levels above took 211 ms before and 277 after, since level 4 now had two partitions, usually on one node.
Larger shares for the upper tiers would mend that at the subtrees' cost. That was not measured, so it is not in.

A small graph with twelve levels should have stood in for the tall one. Its load did not end within six minutes, so that trial gave nothing.

## The model

The model of the run at two billion edges gives these, as p50 / p99 in ms.

| | Freshness | Acknowledgements |
|---|---|---|
| Two billion edges, 400,000 a second: seven paired tiers | 1,793 / 3,020 | p99 205 |
| As built, with 2, 175, 40, 20, 10, 5, 2 and 2 partitions | 996 / 2,191 | 29 / 151 |
| The same with three doors | 1,006 / 2,123 | 53 / 284 |
| The same with the door on the coordinator's partition | 1,157 / 3,898 | 42 / 528 |
| Sixteen small nodes, 900,000 a second: paired tiers, three doors | 703 / 2,210 | 42 / 75 |
| A tier for each level, and one door | 949 / 5,163 | 26 / 82 |
| Three doors | 713 / 2,201 | 42 / 73 |
| Seven doors | 944 / 2,151 | 46 / 111 |

**The guess that one door suits every graph was wrong.** Behind a short chain it is the slowest tier, so such a graph keeps up to three.

## At two billion edges

[The second run at full size](where-the-time-goes.md) had this layout among other changes, on noisier hosts than the first, and before rows were packed for the door. So it does not show this change alone.
**It missed the model by far:** freshness was 1,418 / 9,515 ms against 1,620 / 4,401 before, and acknowledgements 50 / 354 against 48 / 365. The model has not been fitted to it.

- **The subtrees' tier took 347 ms, where the model has 132,** and so set the spacing of runs. Its last partition computed for 120 ms, and spent 171 waiting for a thread or a core. Only 29 of the 48 nodes led any of its work.
  Spreading the leads of busy subtrees comes first. Subtrees of level 4 would spread the work itself, but need a ninth tier.
- **The one door did not shorten acknowledgements.** In each run it computed for 45 ms and waited 47 for its commit, and requests queue behind both. Three doors had taken 18 and 30.
- **The load saved cells four to five times more slowly.** A client has one write of 512 KB in flight for each partition, and a loader built all regions of a subtree at once.
  It now builds one region of each subtree at a time. With 25 ms of delay each way and a small graph of the same shape, 70% of the cells then took 83 s in place of over 141, in one run each on a busy machine. That was not repeated at full size.

## The way from an old layout

| Option | Verdict |
|---|---|
| A restore into other tiers, and then a release | Feeds would stop for the whole backup and restore. Waiting deliveries and stored replies name the old doors. |
| `GET /v1/traffic`, posted to a new space | It loses expiry times, and cannot tell a speed of 0 from a closure. |
| **`meridian carry-over`** | Chosen. The new space is loaded while the old one serves, and feeds stop only while their state is copied. |
