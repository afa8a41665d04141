# Rows that were in no reply were lost while the reply was read

- **Found by** an outside test of the core on real processes, by a model.
- **It showed** when an HTTP take removed 100,000 rows, its reply held 64,613, and the client read it at 500 kB/s. A rule counted from zero at one of the other rows.
- **Cause.** The rest went back only once the socket had the whole reply. By then the [handover](../handing-over.md) had ended.
- **Fix.** `Handover.offer` returns at once what will not be kept, by an `EndHandover` that leaves the handover open for the others. `blackboard take` returns what it
  has not begun to print after a second, and takes again in portions. A Java take decides before its caller's callbacks run, where it did so after them.
- **Cost.** One more entry for a reply that is cut short. While `blackboard take` feeds a slow reader, each portion can hold snapshots up for 3 s.
- **Test.** `TakersThatLeaveTest.tuplesThatAreNotInAReplyDoNotWaitForItsReader` and `aCommandWithASlowReaderLeavesTheRestInTheSpaceUntilItsTurn`. The order of callbacks has no test.
- **Left** at the time: the tuples of a reply that broke off after more than 3 s [returned late](slow-reply-returns-late.md).
