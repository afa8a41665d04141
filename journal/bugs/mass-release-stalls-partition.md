# A million released leases stall their partition (open)

**Found** by an outside test of [the fix for released leases](mass-release-outlasts-finish.md), by a model. It came with that fix, which stays, since a wrong "finished" is worse.

**It shows** when 1.3 million leases of one partition are released while a run is open. The partition was silent for 10 to 16 s as the next run began, and writes got 503. Nothing was lost.

**Cause.** They return in one batch. The index of leases holds a 32nd of them, so that also took 32 passes over the rows.

**Mended in part.** Released leases now return in one pass. In one run on a loaded machine the slowest write then took 5.7 s, and was refused as `full`; writes were saved again 3 s later.
The rest needs an edit in the run's inbox for each release, so that they return over many batches.

**Test.** `tools/known-issues/mass-release-stalls-partition.py`, which is expected to fail. `MassReleaseTest` covers the single pass, but not its time.
