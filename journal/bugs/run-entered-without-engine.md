# A run missed a lease that had been released before it

**Found** by reading, twice. A tester then tried 11,140 releases on real nodes, each followed by a read, and saw nothing. That check could not have shown it: a read shows a leased tuple too.
The first two scripts written for this fix made the same mistake.

**It shows** through a rule. A worker's trigger waits for a job that is leased. The lease is released, and its leader dies. The new leader has not loaded the program when the next run begins.
That run ends without the task, and a read that began after the release finds no output.

**Cause.** In runs, ended leases return only in the batch that enters the run. A leader without an engine entered the run, and skipped that step. So did one that heard of a new revision and a
run together, and had to regroup first.

**Fix.** While a lease has ended, a leader enters a run only with an engine of that run's revision. Until then it enters just the revision, and reports nothing, as when it regroups.

| Other idea | Why not |
|---|---|
| Remember that the step is owed | The leader may log the run and die, and its successor would not know. |
| Store that it is owed | That is a new row, which a 0.4.0 leader would leave stale. |
| Let every new leader return the leases that had ended when the run began | A lease that was spared for a queued call would come back in the middle of a run. |
| Never enter a run without an engine | A tier takes no writes until all its partitions have entered a run, so a slow load would stop writes in spaces that have no leases at all. |

**Test.** `RunWithoutProgramTest`.
