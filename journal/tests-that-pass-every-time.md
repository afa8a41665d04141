# Tests that pass on a fast machine and on a slow one

`./test` had passed many times on a crowded machine, and then failed on an idle one. Load is only one way to shake out a
race: it also slows every feed, and so hides whatever grows with speed.

## How it was run

Each run was of a fresh clone, in one of three ways.

| Way | Stands in for | Found |
|---|---|---|
| 16 crowded cores, with `java.io.tmpdir` in memory | An idle, fast disk | [Old versions that filled the heap](a-full-heap-that-was-not.md), at the first try |
| 16 crowded cores and the real disk | A busy build machine | A mirror's reader that never ended |
| 2 cores | The smallest machine | That reader again, and a test that damaged nothing |

Rerunning a failed test automatically was not an option: two of these three were faults of the product.

**The test that damaged nothing.** `DamageTest` wrote until checkpoint files appeared, killed a node, cut them in half, and
was told "all intact". That looked like the worst kind of bug. But the files were still being written, so the log did not yet
name them. The test now waits until each node has dropped its first segment, after which it cannot do without them.

## Found by reading, and never seen to fail

| Hazard | Options | Chosen |
|---|---|---|
| Clusters started together each drew a random range of free ports. A starting or killed node's ports look free too. | Aligned ranges still collide while a cluster starts. A claim file for each range needs a rule for stale claims. | One position in a file for each user, which moves on under a lock and wraps after some 280 small clusters. |
| A backup had to catch tuples that bounce 1,500 times. | A larger constant only moves the limit. An endless bounce has no exact final count. | The way grows fourfold until some are caught, and every count is checked. |
| Metrics summed over three nodes count a partition twice if its lead moves between scrapes. | Scraping again until the terms stand still is a retry in disguise; it was written and thrown away. | The test runs first, on a cluster at rest. |
| The dashboard's test skipped itself on a machine with no browser. | | `./test` installs one where it can. |

## Two tests that leaned on one history

The fixes of correctness changed what each seed does, and two scripted tests failed on every run. Both were wrong, and were replaced.

| Test | What it leaned on | Now |
|---|---|---|
| `OverloadTest`, the slow follower | It asked at one instant, 20 s in, whether the space says that it stalls. The follower applies an entry every few seconds, each frees a little room, and for a second there is progress. | After those 20 s it asks at the end of each of ten stretches of 2 s in which the leader did not grow, and needs at least one. |
| `PlantedBugsTest`, the early chunk | The first seed that hung had to hang in `await`. Counts that never cancel hang whichever call first needs a version, which was now a read of the trace. | It goes on to a seed that hangs in `await`, and each seed that hangs must pass without the planted bug. |

## Two set-ups that held only for some histories

| Where | What went wrong | Now |
|---|---|---|
| The simulator's `Operator` | It named one lost node at a time, so a group that waited for two waited for ever. That hung seed 26 of `MEMBERS` at c55adf9a. | Where the command advises naming the rest, it adds the other nodes that it is removing. That seed then passes at that commit. `OperatorTest` has the case. |
| `RepairBesideFullSpaceTest` | It took a quarter of each node's free room, which left some node under its quota for 9 of 48 shifts of the random draws. | It leaves at most three quarters of what is free at the quota, and never more than before. All 48 pass. |

## Dead code

Searching the text for names that occur once found four unused members. Scanning the class files for methods that nothing
calls, and record fields that nothing reads, found three more, which had been hidden by common names such as `send`.

## A test that judged only the reads that had ended

`MergesAcrossUpgradesTest` sends 200 reads through a deploy and a failover, and judged those that had ended by its own last read. After other changes had shifted the history, in one
round of 40 all 200 were still waiting to be sent again. All succeeded, and the five that were timed did so within 0.3 s. The test now waits for every read, demands that each succeeds, and judges them all.
