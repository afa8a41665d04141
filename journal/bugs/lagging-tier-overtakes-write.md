# In a later tier, timers, retries and releases got ahead of a confirmed write

- **Found by** an outside test of the core, by a model, on one real node with one client. 0.5.0 does not have it.
- **How it showed.** While tier 1 was a run behind tier 0, a deadline found no payment that had been confirmed seconds before it. A retried task, or one whose trigger was released, billed the price from before a confirmed write.
- **Cause.** Since [the order of writes was mended](tiers-reorder-writes.md), a later tier keeps a write for the run that tier 0 names. Timers, ends of leases, retries and discards still acted at the tier's own next run, which may be earlier.
- **Fix.**
  - A run is admitted as of the time just before the first write that waits in the partition for a later run. Timers and leases that end after that time wait. Such a write was saved after tier 0 began the run, so a steady feed cannot starve them. The time is not stored: a new leader leaves the last run's time in force until the writes that it inherited have entered.
  - A release asks for its run as a write does. If that is beyond the next, it becomes an expiry at the present time, behind an empty write for that run.
  - A retry or discard in a later tier first waits for a fresh run, as a take does.
- **Cost.** In a later tier, a timer or an expiry can come a run later for each run of lag. A release takes a round trip to partition 0, and a retry or discard one more run. A run there waits until all expired leases have returned, not only the first batch. No format changes. A release adds at most one empty inbox row a run.
- **Tests.** `LaggingTierTest`.
- **What is left.** `LaggingTierTest` shows each.
  - A timer or an expiry knows only of its own partition's writes.
  - The wait of a retry is the client's, so a Java client of 0.5.0 lacks it.
  - After a change of leader, a release that was put off can come as late as the last inherited write.
- **Weighed and not built.** Asking the coordinator for a run whenever a timer falls due would cover other partitions. But a past instant would no longer fire in the run that brings its trigger, and `await` could return before it. The whole fix needs the time at which tier 0 began the run, in the run's opening. Holding a retry at the leader until its run could starve it, since each repeat of the call would be named a later one.
