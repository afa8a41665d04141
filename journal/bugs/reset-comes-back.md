# A release without a file undid a reset

**Found by** an outside test of Meridian, by a model.

**How it showed.** An added edge was reset while `load --replace` built. After the switch routes used it again, for good.

**Cause.** The read-back made added edges loaded ones, and the hand-over says nothing of an edge that is gone. For the same reason a later `reset`
restored the edge instead of removing it, which was a known issue.

**Fix.** The next map has room for such an edge, and only the hand-over makes it exist. See [One reading of an edge](../one-reading-of-an-edge.md).

**Cost.** Such edges take no speeds after the release, as before it.

**Test.** `ReleaseTest.aReleaseWithoutAFileLeavesAddedEdgesToTraffic`. `ReleasedSpaceTest` now compares the list of traffic too.
