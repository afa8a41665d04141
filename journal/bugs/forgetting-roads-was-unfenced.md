# The end of a release could erase confirmed traffic, or leave old traffic to return

- **Who found it.** The project's own records of 0.7.0.
- **How it showed.** By reading. A rival release could bring a road back between the loader's look and its resets, and a loader that died reset nothing.
- **Cause.** Plain resets, bounded only by a timer of 30 s.
- **Fix.** A task forgets only roads that nothing has written since the look, and only in its own command's round. The next command forgets what a dead one has left, before it loads anything. See [the design](../traffic-belongs-to-roads.md).
- **Test.** `RoadsByPlaceTest.aLateReviewSparesWhatWasConfirmedSince`, and `theNextCommandForgetsTheRoadsThatADeadOneHasLost`.
