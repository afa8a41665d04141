# One lost report stops a free-running space's versions (fixed)

**Found** by the release's simulator campaign, in seed 70010530.

**It showed** after a node's restart. For 60 s every request for a fresh version of one space got "no fresh snapshot yet", although all its partitions were well.
The seed's message, "partition 0 of trial is not available", was an old setback in another space.

**Cause.** A new leader that has not loaded the program expects the worst, and reports that it stands still in a cut (`FOR_LATE_CHUNKS`). With the program it reports that it does not.
That second report was lost, as any post may be. The coordinator left no version while a partition stood still, and it did not ask again, since no cut was under way.

**Fix.** The coordinator asks again whenever a report holds up the next cut; before, it did so only for a backlog. Both decisions now use `Cuts.Waiting.holdsUpNextCut`.

**Cost.** A probe and a report for each partition about every 200 ms, while a leader lacks the program. No format changes.

**Test.** `FreeRunningTest.aPartitionThatHoldsUpTheNextVersionIsAskedAgain`, which failed without the fix. The seed passes.
