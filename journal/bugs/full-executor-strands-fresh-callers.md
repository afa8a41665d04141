# One caller's full executor left other callers of `mirror.fresh` without an answer

- **Found by** an outside tester of 0.7.0, a model.
- **It showed** with a pool of two threads and a queue of eight. 800 of 1,000 plain calls that had shared a wait with its callers never ended.
- **Cause.** The loop that wakes a party of callers ended at the first `RejectedExecutionException`. The mirror's own executor was trusted in the same way, for views and for time limits.
- **Fix.** A caller whose executor rejects fails with that exception, alone. What the mirror's own executor rejects runs on the client's threads, since one job may end many waits.
- **Test.** `SharedWaitsTest.anExecutorThatRejectsFailsOnlyItsOwnCaller` and `MirrorRecoveryTest.viewsAreGivenAlthoughTheMirrorsExecutorRejects`.
- **Cost.** None.
