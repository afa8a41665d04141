# A listed incident did not close a road that a release had brought back

- **Found by** an outside test of Meridian's feeds, by a model. The internal pages had admitted it.
- **How it showed.** One release dropped a road that an incident closed, and the next restored it. Routes drove over it while the incident was still listed.
- **Cause.** Only the cells' blocks were carried over, and a cell dropped a block whose edge it lacked.
- **Fix.** The loader makes every incident's blocks anew from its ids, and the switch applies them in its own run. See [the design](../a-release-carries-what-was-said.md).
- **Cost.** The run of a switch has a task more for each cell that an incident touches. A new incident whose block cannot be forwarded puts the switch off by a few runs.
- **Test.** `RandomReleasesTest`, and `FeedsFixtureTest` on the rules of 0.5.0.
