# Other nodes' estimates overran a node

Four known crashes of 0.6.0, each shown by a test that was expected to fail. [One design](../the-holder-charges.md) ends them. Each test below was seen to fail without its part.

| Fault | Test |
|---|---|
| Messages that waited for commits were not counted. | `WaitingMessagesTest`, for the count and for the leader's rest |
| A loading checkpoint of small rows counted only as its file's size, so another replica caught up beside it. | `OutgrownNodeTest.soDoesOneOfSmallRows` |
| Rounds that expected small rows were lent large ones all at once. | `LargeLoansTest.soAreRowsThatAreFarLargerThanTheLastOnes`; its last case needs the grants that wait |
| Senders with larger heaps overran a small follower. | `OtherPartitionsRoomTest.spreadOutputsDoNotOverrunASmallerNode`, with heaps 8 and 32 times as large |
| They overran a small leader. | `OtherPartitionsRoomTest.norDoOutputsThatMeetAtAPartitionWhichItLeads` |

The three known tests that had to fill a node or a count passed before chunks were dropped, grants put off or leaders rested. So those parts got cases of their own.
