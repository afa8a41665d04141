# A loader that stopped after its switch left no record of dropped traffic

**Found by** an outside test of the clients' leads, by a model.

**How it showed.** After SIGTERM at "the new map is served", neither that run nor the next listed the dropped rows. Without `--leftovers`, even a
whole run showed only 20 weights, which was a known issue.

**Cause.** Only that process knew which edges the new map lacked.

**Fix.** The space keeps the retired map until some loader has saved its leftovers, and there is always a file. See [One reading of an edge](../one-reading-of-an-edge.md).

**Cost.** The old map's memory, until the next release. A later loader names origins' members that are gone, but not those that moved too far.

**Test.** `ReleaseTest.theNextReleaseReportsWhatALoaderThatDiedAfterItsSwitchLeft` and `LeftoverReportTest.allLeftoversAreSavedUnasked`.
