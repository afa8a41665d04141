# A standby went on after a loss in its own cluster

**Found by** a new tester, a model.

**How it showed.** After `cluster accept-data-loss` for a hidden partition, the promoted space lacked 52 of 1,200 rows that the target had.

**Cause.** A standby sends only what differs from what it has sent, and nothing checked that this was still there. A plain restore had the same hole.

**The fix.** A space skips versions after a loss. Every restore now asks each partition for its version before it finishes, and fails if one has skipped. A standby also asks every 10 s, and fills a new space from memory.

**Test.** `StandbyTest.aLossThatIsAcceptedInItsCluster...`.

**Cost.** One call to each partition. A promotion waits while one lacks its majority.
