# A write to a later tier got an earlier run than the write before it

- **Found by** a reading of the project's own records, by a model, which then showed it on real processes.
- **How it showed.** With tier 0 busy, a write there got run 2, and the next write, in tier 1, got run 1.
- **Cause.** Each partition gave a write its own next run, and a later tier is behind the first.
- **Fix.** From level 6 on, a later tier asks the coordinator for the run, and files the write under it. [The order of writes](../the-order-of-writes.md) has the design.
- **Cost.** A write to a later tier takes a round trip to partition 0 and a confirmation of its lead. It waits while the first tier cannot begin a run.
- **Test.** `WriteOrderTest.writesAndOutputsKeepTheOrderOfTheirCalls`.
