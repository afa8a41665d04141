# A small node died of a restarted leader's log

- **Found by** reading, by a model, and then shown on real processes by an outside test.
- **How it showed.** Heaps of 500, 500 and 96 MB held 170 MB, so the small node had withdrawn. Both large nodes were killed, and one was started. The small node returned for the election and ran out of memory.
- **Cause.** A leader [tells its size](recalled-small-node-dies.md) only once it has applied its log, which takes a commit, and so the small node. That took all entries because it was needed.
  With many partitions each leader did tell a size, but left out up to a window of its log.
- **Fix.** `UnweighedEntries`. A node counts the entries of earlier terms that it takes beyond the last size it was told. Those of replicas that have been away may take an eighth of its free memory, since small rows take several times their bytes.
  Past that it asks how large the leader's node is. If that is a quarter larger, it ignores the leader, and abstains if it is asked to. A leader now also tells the size of each image, which it always knows.
- **Considered.**
  - An upper estimate from the leader. It cannot tell a log of updates from one of new rows, and would shut out a follower that lacks one entry.
  - The bound on all nodes. An equal node that had missed many updates would keep its group from serving.
  - Saving the entries without applying them. Such a replica could be elected, and would never serve.
- **On the way.** A node that had answered its leader before it learnt the size had also told its allowance, and so stopped writes. It now takes that back.
- **Cost.** If a small node has missed more than that, though it would fit, and only one larger node runs, the partition waits for a second.
- **Test.** `FullNodeTest.aSmallNodeTakesOnlyWhatFitsFromALeaderThatHasJustRestarted`, and `aNodeThatIsAsLargeAsItsRestartedLeaderTakesAllThatItHasMissed`.
- **Expected to fail.** `FullNodeTest.knownIssueASmallNodeRefusesARestartedLeadersEntriesThatWouldFit` shows that cost: 2 MB of missed entries stop a heap of 8 MB.
