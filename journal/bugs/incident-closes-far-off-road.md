# An incident followed its ids to a road 8 km away

- **Found by** a model's check of [the change that carries incidents](../a-release-carries-what-was-said.md). No release had the bug.
- **How it showed.** The loader said that the closure was not carried over, and the far road was closed.
- **Cause.** An incident's blocks were made from its ids alone, while all other traffic stays behind if an id moves by over 500 m.
- **Fix.** `Renumbering` leaves such edges out of the blocks. That alone lasts only until the next release, which finds the ids in place, so the settlement also takes them off the incident's list. It reads only the space, so a later loader can do it for one that died. An incident that a feed has sent since the switch means the new road, and is left alone. A second check got past this with a release in between that lacked the ids, so `LastPlaces` keeps where an incident's dropped vertices lay.
- **Cost.** The loader looks up each incident's vertices in both maps, twice.
- **Test.** `FeedsFixtureTest.anIncidentDoesNotFollowItsIdsToAnotherRoad`, and the model of `RandomReleasesTest`, which had expected the bug.
- **Open.** The rules of 0.5.0 cannot shorten the list. If ids move before `cluster finalize`, the release after that closes the far road; the same test shows it at level 5.
