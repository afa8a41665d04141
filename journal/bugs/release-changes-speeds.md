# A release turned a jam of 5 km/h into 100 km/h

- **Found by** an outside test of Meridian's feeds, by a model.
- **How it showed.** A release moved one node of a 16 m segment by 299 m. Its jam became four times faster than the free road, and nothing was listed as left over.
- **Cause.** A service turns a speed into milliseconds by the length of the segment, and the old cell forwarded that number.
- **Fix.** The hand-over names the edges whose length has changed by more than 0.5%. Their live times become leftovers, while closures and speeds of 0 carry over. See [the design](../a-release-carries-what-was-said.md) for why they are not scaled.
- **Cost.** A posted weight on such an edge is left over too. The loader uses 8 more bytes of temporary files for each vertex. Until an upgrade is finalized, such a map is refused.
- **Test.** `RandomReleasesTest`, and `FeedsFixtureTest` for the refusal.
