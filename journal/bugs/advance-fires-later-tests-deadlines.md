# One test's `advance` fired the deadlines of later tests

- **Found by** an outside test, by a model.
- **How it showed.** Two tests shared a node, and the first skipped an hour. The second's hold of 30 minutes lapsed at once.
- **Cause.** The skipped time was added to the wall clock of every space, even of one that did not exist yet.
- **Fix.** `LocalSpace` adds only what was skipped after it was made.
- **Cost.** Two spaces of one embedded node can disagree about the time.
- **Test.** `InstantRulesTest.aSpaceThatIsDeployedAfterAnAdvanceStartsAtTheRealTime`.
