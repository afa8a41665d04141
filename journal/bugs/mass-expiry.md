# All leases that had run out returned in one batch

**Found** as a lead from reading the code, by a model.

**It showed** in a test of one partition, where 100,000 leases ran out together, as they do behind a long run or a paused process. They made one log entry, which nothing bounded.

**Cause.** `Leases.expire` went on until none was left.

**Fix.** A batch returns 16,384, and the next is due at once. One that has run out and not yet returned can no more be completed than before.

**Cost.** The last of many return a few batches later. In a space that works in runs, each run returns that many for each partition. [Released leases are spared](mass-release-outlasts-finish.md).

**Test.** `LongTasksTest.leasesThatRunOutTogetherReturnInSeveralBatches`.
