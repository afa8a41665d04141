# Sound jobs were given up with the failing one before them

- **Found by** a reading of the project's own records, by a model, which then showed it on real processes.
- **How it showed.** A worker leased four jobs at a key, failed at the first, and gave all back. After three times, all four were given up.
- **Cause.** Every lease that ended counted as an attempt.
- **Fix.** In an ordered bag with `retry`, only the key's oldest tuple counts. Its failure also marks the leases behind it.
- **Considered.** Without the mark, a job that is given up between two releases leaves the next as the oldest, and that one is blamed.
- **Cost.** A worker that dies blames its oldest open job, so it should complete jobs as it goes. The others' `deliveries` do not show that they were leased before.
- **Test.** `LeasesInOrderTest.onlyTheFailingTupleOfABatchUsesUpItsAttempts`.
