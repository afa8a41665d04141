# Leasing a large queue ended a majority, and again after each restart

**Found** by an outside test under stress, by a model.

**It showed** after 1.7 million leases of 2.5 million small jobs, on nodes of 256 MB.

**Cause.** A lease asked for no room. Its leader also kept four objects for it, which no account knew of and each new leader built again.

**Fix.** Leases stop at a ceiling; see [the design](../one-gate-on-growth.md). The index holds the 4,096 that end soonest, or a 32nd of all, and is refilled by a scan when the first of the others may be due.

**Cost.** That load is refused as `full` after 960,000 leases, until some are completed. If millions run out, the leader scans them up to 32 times.

**Test.** `AccountAgainstHeapTest.aCallThatIsRepeatedOnAFullNode`. `FullPartitionTest` shows that the queue still drains, and that leases outside the index end on time.
