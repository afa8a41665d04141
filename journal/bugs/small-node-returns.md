# A node died as it caught up with partitions that had outgrown it

**Found by** a model that looked at how [a full follower](full-follower-stops-writes.md) could be left behind.

**How it showed.** One of three nodes was down for 32 s, and the others took 120 MB. It came back with a heap of 96 MB, and ran out of memory.

**Cause.** A leader stops heeding a silent follower's allowance, and nothing compared sizes when it returned.

**Fix.** With each probe or offer of an image, a leader tells a member that is behind how large its rows are. The node adds up what all its replicas hold or are catching up with. If that passes its
whole account, the replica ignores entries and images (`Headroom`), which to consensus are lost messages, and the node's status says so. Once the state fits, it asks for an image,
since the log leads through the states that did not. Tasks are not counted, so a cluster whose tasks alone do not fit catches up as before.

**Cost.** One more message with a probe of a member that is behind. While it stays behind, the partition has no replica to spare, as when the node was dead.
A node whose rows would fill over three quarters of its heap might have lived before, and now stays behind.
The partitions that do fit may fill it, and it then [stops writes](full-follower-stops-writes.md) until it is stopped or has more room, where its death let them go on.

**Later,** a checkpoint that was still loading turned out to count for nothing, so another partition got its room. It now counts by its file's size: `OutgrownNodeTest.aCheckpointThatIsStillLoadingCountsAgainstItsRoom`.

**Still open:** small rows take several times their file's size, and a replica's own log is not counted until it is applied. The same class shows it. A multiple of those sizes would make a half-full node of the usual size refuse to catch up after each restart.

A log that grew and shrank again while the node was away was [another way to the same end](replay-through-a-peak.md).

**Test.** `OutgrownNodeTest.itStaysBehindAndSaysSoUntilTheTuplesFit` failed without the fix.
