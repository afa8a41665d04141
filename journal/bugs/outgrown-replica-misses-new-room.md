# A replica that had lacked room never noticed that it had some again

**Found** by the simulator's seed 1700015064, in the last check of 0.7.0. It is mended. **Kind:** a partition without a leader, until a restart. No data was at risk. The code was the same in 0.6.0.
**Takes:** a replica is behind and has no room to catch up. The partition then loses its leader, and needs that replica for the next. The new leader has more than a window of log to apply, as after a restart. Only then does the room come.

**Cause.** An outgrown replica ignores its leader, and judged its room again only when a leader told its size. A leader with much left to apply tells none until its first commit, for which it needed this replica. So each waited for the other, and status went on saying "no room to catch up" of a node with plenty.
In the seed, a disk was full for 0.3 s while the third voter was lost. The window was 289 bytes, so a few uncommitted entries were too many.

We first suspected that day's changes to the planner's repairs, since a learner was leading. They had no part in it: the scripted test has three nodes and no move.

| Option | Verdict |
|---|---|
| The leader counts only committed entries as left to apply | No. It would mend the seed, but not a leader that has restarted. |
| The leader tells what size it has | No. It may be far too low, and the replica must apply all that it saves. |
| The replica weighs the last size that it heard again, at each probe that comes without one | Chosen. If that fits it only asks for an image, which comes with its own size. The entries after that are bounded as before. |

`OutgrownNodeTest.onceItHasRoomItFollowsALeaderThatHasJustRestarted` failed without the fix.
