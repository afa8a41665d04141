# Counting what old states hold

**Problem.** Versions, pins, checkpoints and copies for followers are frozen states, and each keeps what the live store has replaced since.
Five pieces of code guessed how much, and each guess was wrong in its own way.

| Case | 0.4.0's estimate | Real heap |
|---|--:|--:|
| One version, after 1 MB of 50 was rewritten 80 times | 50 MB | 1 MB |
| Two versions, each wholly rewritten | 50 MB | 100 MB |
| A leader's checkpoint, a follower's copy, a pin while no later version closes, entries in flight | nothing | up to the whole state |

The first [cost a neighbour its last version](bugs/small-space-loses-last-version.md), and the others [ended nodes](bugs/rewriting-run-ends-nodes.md).

## The count

| Option | Why not, or why |
|---|---|
| Estimate from the bytes that were put, and compare two trees before acting | That was 0.4.0. A comparison costs as much as the difference, so it ran rarely, and others acted on the estimate in between. Pairs of states do not give the union of three. |
| Reference counts on pages | A copied branch touches its 32 children, and closing a state walks all that it frees. Not built. |
| Pages off the heap | A missed release would leak, and an early one would corrupt rows. Here either only miscounts. Not built. |
| **Stamp each part with its birth, and charge it when it is dropped** | It costs one append for each copied page or replaced large row. ZFS counts its snapshots in this way. |

A *generation* is what a store changes between two forks. A part lives from the generation that made it to the one that drops it, and exactly the states in between have it.
So `HeldStates` charges a dropped part to the newest held state, and files it under the oldest that has it. When a state closes, its older neighbour inherits what is filed under
that neighbour or earlier, and the rest is free. Nothing is ever walked.

**Drops count when they commit.** The first sketch charged them as the leader's fork made them. Then every entry in flight would have been a held state, and a deposed leader, a warm-up and a
snapshot's late chunks would each have had charges to take back. Instead each fork keeps a list, which travels with its entry, and a fork that is thrown away takes its list along.

**A page is not one part.** Its copy shares its keys, its rows' ends and its rows' births until it changes them. For rows of 8 bytes those are up to three quarters of the page, so each has its own stamp.
A large row's birth is an `int` in its leaf, which adds about 7 bytes to such a row. Stamps and all, a leaf grew from 48 bytes to 64.

**A patch keeps its row's birth.** Its record in [the journal of patches](a-journal-of-patches.md) is dropped at once, with that journal's birth. A row that was put whole and then
found to differ little takes its drop back within the same list. The figures below are from before that journal, when each row had a chain of patches.

`AccountAgainstHeapTest` holds three states through twelve rounds of changes, closes them, and asks the collector:

| Rows | Counted, bytes | Freed, bytes |
|---|--:|--:|
| 400,000 of 16 bytes, 5,000 changed in a round | 17,895,072 | 17,896,496 |
| 100,000 of 200, 30,000 changed | 46,585,104 | 46,586,656 |
| 1,000 of 20,000, the same 50 replaced | 3,007,360 | 3,008,640 |
| The same, all replaced | 60,118,160 | 60,119,520 |
| 2,000 of 4,000, a tenth of each patched | 3,462,064 | 3,531,520 |

`HeldStatesTest` and the simulator demand that the count equals a walk to the byte. Two things are still miscounted. One array that is stored under two keys counts twice, as it does in a live store.
And a reader that is in the middle of one request keeps a closed state for that long.

**Cost.** Builds with and without the count ran alternately, three times each, on seven cores that other work shared. Differences are within that noise.

| Processor time of three nodes | Without | With |
|---|---|---|
| `bench relay --tokens 1000000 --hops 40`, s | 77.5, 74.0, 78.9 | 74.9, 76.5, 74.5 |
| `bench bank` for 10 s with its set-up, s | 61.1, 50.8, 51.9 | 58.4, 53.4, 57.7 |
| The transfers that it made, thousands | 805, 917, 860 | 880, 1,031, 948 |
| Meridian, 1.5 million edges and 10,000 updates a second, cores | 2.7, 2.7, 2.7 | 2.0, 2.8, 2.5 |

Meridian's runs fill the time that they get, so its cores say little. Its freshness p99 was 132, 89 and 155 ms without, and 246, 67 and 113 with; a build ran beside the slowest.

## One budget

`OldStateBudget` goes through the purposes in order, on the thread of whichever replica notices, and on each beat. So an idle replica's spare versions go before a busy one's last.
It chooses by space and not by partition, or a large space could keep everything by having many partitions.

| Question | Choice | What the others would do |
|---|---|---|
| A leader's checkpoint has no room | The leader pauses, and the checkpoint is hurried. | Giving it up lets a busy leader fill its disk. A replica that has just been elected does give it up, since its group has no leader meanwhile. |
| A follower's copy has no room | The first is given up, and the second is sent from a checkpoint. | Always giving up never repairs a busy group. At first the second was waited for, and [a slow link then stopped the leader](bugs/slow-copy-pauses-leader.md). |
| Does the last version wait for checkpoints? | Only in that they pause earlier, at half of the reserve. | If it ignored what they hold, one partition's paused checkpoint and another's version could each fill the room. |
| Do pins share the threshold of the others? | No. They keep their shares of the readers' room, which the other old states shrink. | A passing crowd of replies would end a long backup. |

**A wrong guess: that an exact count is enough.** With 90 MB of small rows in heaps of 200 MB, a collection found the heap full while the account was not, since the account leaves out the node's own
classes and buffers. A full heap stops tasks, and only the run's end would have freed its last version, so the run stood for good. 0.4.0 does the same. A full heap now counts as a spent budget.

On three real nodes with heaps of 200 MB, a rule rewrote 100 MB eight times: in 1 and 32 partitions, by patches, free-running under scans, and 13 times while followers were killed and caught up.
All finished, and no node ended. Without the change, a node ended in both of the two cases that were tried.
