# Before finalize, a release that dropped a closed road stopped all lookups

- **Found by** a model's check of [the change that carries incidents](../a-release-carries-what-was-said.md). No release had the bug.
- **How it showed.** On the rules of 0.5.0, a new map lacked a node that an incident named. Every lookup got 503 for 0.6 s after the switch, and went on getting it if the loader died then.
- **Cause.** The loader stops lookups until it has made the blocks that the old cells cannot pass on. It did so even where the new map had nothing to close.
- **Fix.** `IncidentCarrier` passes over each edge that gets no block in the new map.
- **Cost.** The loader looks up the edges of such an incident one at a time.
- **Test.** `FeedsFixtureTest.untilThenLookupsGoOnThroughAReleaseThatDropsAClosedRoad`.
- **Open.** Before finalize, lookups still stop if the new map needs a block that cannot be passed on, as for a closed road that comes back. By the code, if the loader dies then, they stop until another release.
