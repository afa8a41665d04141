# A release closed a distant road that an old incident still listed

- **Found by** [an earlier fix](incident-closes-far-off-road.md), which could not shorten an incident's list under the rules of 0.5.0.
- **How it showed.** One release gave an incident's ids to a road 11 km away, and rightly left it open. The next found the ids in place, and closed it.
- **Fix.** A release carries what is closed. Before it builds, `StrayEdges` takes off the list each edge that the served map has but does not block, and reports it as left over.
- **Cost.** 0.5.0 also failed to close an edge that a release had brought back. Such an edge looks the same, so it is reported and not closed. After an accepted loss a missing block proves nothing, and the list is trusted.
- **Test.** `FeedsFixtureTest.norDoesAReleaseCloseAListedEdgeThatWasOpen`. This release cannot run the rules of 0.5.0, so the test writes the list that they left.
