# A rider behind a private road got no journey

**Found** by an outside tester of 0.7.0, a model.

**Symptom.** The list was empty, although the foot profile had a route of 300 m to the stop.

**Cause.** Journeys' walks left private paths out, but could still begin on a public path that only those lead to.

**Fix.** If no public way joins a walk's ends, it crosses as few stretches of private path as it can, as a route does. `Enclosures` tells that by flooding up to 5,000 nodes, and only for ends that the public search has missed. A larger enclosure still gets no journey.

**Test.** `StreetJourneysTest.aWalkLeavesAndEntersAnEnclosedPathByItsPrivateDrive`.
