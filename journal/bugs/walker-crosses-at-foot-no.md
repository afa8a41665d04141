# A walker crossed at a crossing with `foot=no`

- **Who found it.** The author of [an earlier fix](crossing-cuts-street-for-bikes.md).
- **How it showed.** A walk took a cyclists' crossing in place of the bridge.
- **Cause.** A node could only bar everybody who passes it, also along the street, or nobody.
- **Fix.** For walkers, the segments of footways, paths and cycleways that end at such a node are left out. A ban on the turn would not do, since a walker may turn round a step down the street.
- **Test.** `SmallMapsTest.aWalkerAvoidsACrossingThatIsClosedToWalkers` and the test after it.
- **Cost.** Where two paths meet at such a node, both are cut.
