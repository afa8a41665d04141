# A million released leases stalled their partition

**Found** by an outside test of [the fix for released leases](mass-release-outlasts-finish.md), by a model. It came with that fix, which made them all return at once.

**It showed** when 1.3 million leases of one partition were released while a run was open. The partition was silent for 10 to 16 s as the next run began, and writes got 503. Nothing was lost.

**Cause.** They returned in one batch. The index of leases holds a 32nd of them, so that also took 32 passes over the rows.

**Fix.** They return in one pass, 16,384 in a batch. An empty edit in the inbox keeps the run's tasks from starting until the last is back, also under a new leader. It is used from level 6 on, since a leader of 0.5.0 would drop it.

**What failed on the way.** The single pass alone left the slowest write at 5.7 s.

**Test.** `MassReleaseTest.noEntryReturnsAllOfThem`.
