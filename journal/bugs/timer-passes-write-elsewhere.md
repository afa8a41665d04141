# In a later tier, a timer passed a write to another partition, and a release came late

- **Found by** the model that [mended the same within one partition](lagging-tier-overtakes-write.md), which left these open. A tester's reading added the third.
- **How it showed.**
  1. While tier 1 was a run behind, a timer or an expired lease billed the price from before a write that another partition had confirmed.
  2. After a change of leader, a released tuple returned a run late, behind a later write.
  3. A release in the same millisecond as the next run's write would also return a run late. That was read, and not reproduced.
- **Cause.** A partition guessed the run's time from its own writes, and did not store it. A release was dressed as an expiry, so it depended on that guess.
- **Fix.** [A run has one time](../a-run-has-one-time.md), and a release is filed under its run. That holds also for the leases that an overtaking completion ends, which used to return in the partition's next run, whichever that was.
- **Found on the way, by reading.** While a run of the first tier took several batches to return its leases, those that ended or were released meanwhile joined it, ahead of writes for the next. They now wait too.
- **Tests.** `LaggingTierTest`. Six cases fail without the change. Two of them asserted the bug before, and now assert the promise.
