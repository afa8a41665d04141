# 3,000 partitions hung three small nodes

- **Found by** the outside script `many-partitions`, in 3 runs of 6 on 0.5.0. A model traced it, with all three nodes on two cores of a busy machine.
- **How it showed.** After a write of 50,000 jobs that hop five times, the nodes gave each other up, and the space had not finished after 80 s.
- **Cause.** The heaps of 256 MB were full, and collections took up to 9.9 s of every 10. Three things filled them.
  1. Each leader had two arrays with a place for every partition: 25 MB for 1,051 leaders.
  2. Starved nodes found themselves slow in turn, and handed their leads to the others. One held 174 MiB of its 160 before a tuple was written.
  3. Each leader asked after each of its 60 silent channels about four times a second, however many leaders shared its node. One heap had 70,000 messages that waited for commits. That most were such questions is inferred from the fix.
- **Fix.** Only the first 256 partitions have a fixed place. A node is handed no leads unless the cost of its replicas could double. And above 100 replicas of a space on a node, the questions slow down in proportion.

  | | Finished | Stopped for lack of room | Hung |
  |---|--:|--:|--:|
  | Before | 1 | 1 | 2 |
  | With the first two | 2 | 1 | 1 |
  | With all three | 5 | 0 | 0 |

- **Cost.** On such a node, a lost chunk may be asked after later: with 1,000 replicas, by 40 ms for each of its leader's busy channels. A slow node keeps its leads if its partners have over about 90 replicas and are nearly full.
- **Open.** In four of those five runs the write still ended as `outcome_unknown`, and the work took 36 to about 70 s. The messages that wait for commits are still not in the account of memory.
- **Test.** `LimpingTest.partnersAreHandedNoLeadsThatWouldFillThem`, for the second. Only the outside script shows the other two.
- **Expected to fail.** The script `many-partitions-leave-write-unknown` shows the unknown write. `WaitingMessagesTest` shows that the messages are not counted, with one leader that repeats its own. It does not fill a node.
