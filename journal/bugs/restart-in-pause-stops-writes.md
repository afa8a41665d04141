# A node that restarted while an upgrade waited held back writes

- **Found by** an outside test of this round's fixes, by a model.
- **How it showed.** While a pause waited for a lost partition, a restarted leader started no task, and refused all writes of clients that knew the new revision.
- **Cause.** The node had only the newest revision. Since this round such writes are checked against the revision that runs, which it lacked.
- **Fix.** A partition stores the spec of that revision, and its node keeps the jar and loads it. [The design](../turning-back.md) has the cost, and what remains.
- **Test.** `UnfinishedUpgradesTest.nodesThatRestartWhileAPauseWaitsGoOnWithTheRevisionThatRuns`.
