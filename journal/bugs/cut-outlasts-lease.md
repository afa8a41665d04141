# A lease had run out when its reply arrived

**Found** by a test of the core on real processes, by a model. It was new since 0.3.0.

**It showed** beside tasks of 2.5 s and a client that counted: 19 of 100 leases of 2 s had run out when they were completed at once.

**Cause.** [A cut](../a-cut-waits-for-all.md) kept the reply while the term ran. A lease got back only the time of the batch that had granted it.

**Fix.** A lease that is granted or renewed stays on that list until the leader's answers have left. Each batch gives it back its lost time, before any lease is judged.

**Cost.** While its reply is kept, a lease's row is written again whenever a twentieth of its term has passed and a batch runs.

**Test.** `CutsTest.aLeaseRunsFromWhenACutLetsItsReplyGo`, for a grant and a renewal. It also demands that the lease then ends on time.
