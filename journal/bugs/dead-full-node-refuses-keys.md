# A node that died full held writes back for 30 s

**Found** by an outside test of failures, by a model.

**It showed** when a node's disk filled and the node was then killed, which is an operator's first remedy. Keyed writes were refused for 30 s,
although no running node was full. A node that died with a full heap did the same to all writes.

**Cause.** A leader heeded a follower's last allowance for 30 s, whether the follower was slow or dead. That rule is older than
[the check that a returning replica makes](small-node-returns.md) before it catches up.

**Fix.** An unreachable follower is heeded for one second, which bridges a pause. One that still beats is heeded for 30 s, as before.

**Cost.** A small node that restarts at its limit is more often outgrown when it returns.

**Test.** `FullFollowerTest.onceItIsDeadItsLastWordOnItsRoomHoldsNothingBack`, for the disk and the heap.
