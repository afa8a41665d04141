# A small node that had withdrawn died when it returned for an election

**Found** by a model that had not written the withdrawal, on real processes.

**It showed** with heaps of 500, 500 and 96 MB. The small node [withdrew](../an-unfit-node-is-dead.md), the others took 170 MB, and one of them was killed.
The small node returned, since its groups had no leader, and ran out of memory. In 0.4.0 it would have stopped the writes at 56 MB.

**Cause.** A leader [tells a member that is behind how large its state is](small-node-returns.md), but did so only after its first commit. With one partner dead, that commit waits for the very member that is behind.

| Design | Why not, or why |
|---|---|
| The node refuses whatever its last survey showed to be too large | Only a leader's word ends that refusal, and this leader says none. |
| Every elected leader tells its size | After a restart that is its checkpoint's size, which may be far too small, and would let in a member that had rightly stayed behind. |
| It adds the bytes of the log that it has not applied | A long log of updates would keep a member out that has room, and then the group could never commit. |
| **It tells its size if at most one window of its log is not applied** | That is as exact as the word of any other leader. |

**Cost.** A partition that does not fit on the small node waits for the dead one, as it would if the small node were dead too.

A leader that has just restarted with a long log tells no size until its first commit, which was [another way to the same end](restarted-leader-ends-small-node.md).

**Test.** `FullNodeTest.aSmallNodeThatReturnsForAnElectionTakesOnlyWhatFits` failed without the fix.
