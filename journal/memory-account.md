# One account of bytes, and back-pressure on rules

**Problem.** A node learned that it was full from a collection in the background, and then held back tasks that left more
*tuples* than they found. A rule that turns each small job into one result of 100 KB leaves as many, so it ended all three
nodes, and again after each restart. A rule that doubles its tuples took every other space down. A follower with a small heap
was sometimes overrun between two samples. Three nodes on one full disk stopped for good: in our run, after 42,016 removals.

All figures are from a machine of 32 cores with a load of 15 to 80 from other work, so rates are rough.

## The account

| Option | Why not, or why |
|---|---|
| Sample more often | A sample is late by a collection, and does not say which space grew. It stays only as a check on the estimates. |
| Charge each tuple | Atomic additions on lines that all workers share, for a task that is otherwise a few cache misses. Not tried. |
| **Charge a slice ahead, and settle after the batch** | A task subtracts an upper bound from a local credit. Only near the quota are its rows looked up for the exact growth. |

In eight alternating runs of `bench relay --hops 40` on three nodes of two cores, the median was 4.34 million tasks a second
before and 4.37 after, for 55.2 and 54.5 s of processor time. Runs differ by 10%, so this shows only that no large loss is there.

Followers count the tasks that they would have as leaders. Otherwise a failover on a full cluster would need memory that
nobody had set aside.

**A wrong guess: that a row takes its length.** Results of 530 KB still ended two of three nodes with heaps of 400 MB, since G1
gives each a region of 1 MB. Rounding up a store's size mended that, but also halved the old versions kept and would have
wasted half of a large heap, whose regions are larger. The waste is now counted apart, by size class, and only classes that
are large beside this heap's regions are charged. Results of 530 KB and of 5 MB stall cleanly with it charged.

## The quota

An even split would give a lone Meridian a fraction of its node once a second space was deployed. A fixed share protects
nobody from two runaways. So a space may hold eight times what is still free, as switches share their buffers. Beside a
doubling rule, 60 of 60 writes to another space were saved, the slowest in 0.41 s. The price is that a space stops at 56% of
the heap, where a node used to go on to 75%.

A follower reports the *size* that a replica may reach, not its free bytes. Free bytes are stale by all that the follower has
yet to apply, and subtracting its lag would refuse writes whenever a restarted node catches up on overwritten rows.

With one view of the free room on each of three leaders, a space reached 96% of the tuples' limit where its quota is 89%. Each
node now assumes that two others grow it as fast as it does; later runs stopped at 89 to 92%.

## Which task waits

Stopping every task that grows deadlocks correct programs: a consumer often leaves a few bytes more than it found, and a tree of
tasks fills memory breadth first. So there is spare room past the quota, of which a task may fill the share *found / left*,
newest first. `OverloadTest` finishes a tree whose last level is four heaps, and a pipeline whose middle doubles its input.
A program that needs more room than there is, in any order that this finds, stalls and names its rule.

Connected components with 3,000 new edges at a hub of 200,000 fell from 550,000 tasks a second to 7,000 as memory filled. Each
of the hub's tasks emits 200,000 tuples, and all that were held for a channel were run again, whole, each time it opened. Now a
wide task is stopped at its 256th tuple, and resumes only when its partition is idle. The run holds 1.5 to 1.8 million tasks a
second with 30 MB of tuples, and ends in about a minute. It ends that soon partly because held tasks are overtaken, so some of the hub's
labels are never spread. The two changes were not measured apart.

## The disk

Each node kept room for one checkpoint, but started up to 64 MB of them, and three nodes counted the same free bytes. Checkpoints
failed, and the log took the rest. Dividing by the number of nodes needs to know who shares a disk, which containers hide. A file
needs no such knowledge. So near the end each node takes its reserve as a file, and starts only as many checkpoints as a
sixteenth of the free space holds, but at least one. On a shared disk of 450 MB that stores 59,000 rows in place of 64,400, and
removing three quarters of them lets writes resume.

## Not charged

Pages left sparse by removals, and a task's buffers. The check on the heap covers these, late.
A trial found little of the first. After a half to nine tenths of 400,000 small rows were taken, evenly, the live heap had grown by 6 to 18% more than the account, whose charges were then mostly for old states.
Meridian's cache has such a gap too, which the script `cache-leaves-out-segments` shows: 3.5 MB beside 58.
What a checkpoint holds was among them until [old states were counted](counting-old-states.md).

## Large heaps, and a hundred runs

The nine loads that had killed or wedged 0.2.0 were run again, on builds up to a8d50fbf, with heaps of 8 GB, on a virtual machine of 8 cores and 32 GB. They had 200,000 jobs
with results of 100 KB, a runaway rule for over eight minutes, 3,200 readers of a table of 80 MB, 12 GB written under a forgotten watch, and graphs of 10 million edges.
The full disk and the two loads of idle connections kept their sizes, which do not depend on the heap. All nine passed.

`FullHeapTest` passed 100 times in a row on that commit, three at a time. An earlier series had failed 3 times in 27, each time as a node found its port taken.
That machine gave outgoing connections the ports from 16,384 on, and `FreePorts` had assumed 32,768. It now reads the system's range.
