# A slow loader overwrote a later release

**Found by** an outside test of Meridian, by a model.

**How it showed.** A loader was paused while it read its file. Another ran to its end, and then the first replaced that map. Both exited with 0.

**Cause.** A release took its place in the order only when it began to build.

**Fix.** A loader first makes a run and keeps its number. The rules refuse a beginning whose number is below the last one's, and a later loader
tries again if an earlier one slips in. It now begins before it matches vertices, so no switch can come between. Beginning at once was no way out:
a malformed file would then end a good release. A number that lies ahead, as after a restore into another cluster, is ignored.

**Cost.** One empty run for each release.

**Test.** `ReleaseTest.aLoaderThatStartedEarlierLosesThoughItHadNotBegunToBuild`.
