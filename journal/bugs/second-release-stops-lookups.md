# Before `finalize`, a release stopped lookups for an incident that closed nothing

- **Found by** an outside test on real processes, by a model. No release had the bug.
- **How it showed.** A release dropped a closed road and kept its junctions. The next release answered 503 after its switch, and for good if the loader died.
- **Cause.** The loader held lookups back for any block that the rules of 0.5.0 might not forward, even on an edge that the new map lacks.
- **Fix.** Only a block on one of the new map's edges counts. The loader also gives the old cells the names of all incidents' ends, so that they forward the others.
- **Cost.** None.
- **Test.** `FeedsFixtureTest.untilThenLookupsGoOnThroughAReleaseThatDropsAClosedRoad`.
