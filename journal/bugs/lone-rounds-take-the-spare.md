# Rounds for lost partitions still took the spare room in turn

**Found** when `LargeLoansTest.roundsForLostPartitionsLeaveTheRoomToOthers` failed after unrelated changes had moved its history. On four seeds the sound task ran after 2.5, 2.8, 6.1 and 6.5 s.

**Cause,** by reading. Each leader starts one round even for a lost partition, to tell what it waits for. Those queued for the node's spare, and each held its part for 2 s. So the wait grew with a node's leaders.

**Fix.** That round has one task and takes no room, which is safe now that [owners put off grants](../the-holder-charges.md). On four seeds, the slow ones among them, the task now runs after 1.0 to 2.7 s.
