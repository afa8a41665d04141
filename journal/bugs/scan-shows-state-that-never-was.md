# A scan showed a later change without an earlier one

**Found by** an outside check of recorded histories, by a model: in 1 of 24,930 pairs of writes, the later had the earlier version.

**How it showed.** A client wrote an item at a new key, waited for the acknowledgement, and then removed it at the old key. About 3% of another client's scans
had the item nowhere, or in three places. It took no fault, and happened both free-running and in runs.

**Cause.** Partitions leave a version at different moments, and one that had left it acknowledged writes at once. The next write could then land at a partition that
had not. Counts, queries, mirrors, backups and a take's "none" use the same snapshots.

**Fix and cost.** [A cut waits for every partition](../a-cut-waits-for-all.md): answers are kept until all have left the version, and a version for which one
partition stopped waiting is never shown.

**Test.** `CutsTest.anItemThatTwoClientsMove…`, `…writesSoonStopWaiting…` and `…newLeadersKnow…`; `sim/run --focus snapshots`.
