# After an accepted loss, groups waited for a node that was running

- **Found by** an outside test of the core, by a model.
- **How it showed.** Status said to start a node that was up, and no command freed the partition.
- **Cause.** A lost move had made that node a voter. The map did not, so the node opened no replica, and status took it for down.
- **Fix.** Status counts a voter that runs and will never open a replica like one that has left. The best log is then the heir.
- **Cost.** None.
- **Test.** `RemediesTest.obeyingStatusEndsEveryWait`, which generates the faults and then does what status says.
