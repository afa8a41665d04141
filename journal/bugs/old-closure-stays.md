# `open` did not lift a closure from 0.2.0

**Found by** an outside test of Meridian, by a model.

**How it showed.** After the upgrade, `open` was acknowledged and the road stayed closed.

**Cause.** 0.2.0 stored a closure as a weight of -1, which later releases took for a speed of 0.

**Fix.** A speed of 0 is now marked as stated, and `open` gives an unmarked -1 the loaded weight. A release carries it over unmarked. See [One reading of an edge](../one-reading-of-an-edge.md).

**Cost.** A speed of 0 that 0.3.0 stored cannot be told from it, so `open` lifts that too, until the feed repeats it. The changelog says so.

**Test.** `ReleaseTest.openLiftsAClosureThatIsOnlyAWeight`.

**Later.** Since 0.5.0 such a space gets new rules only after `cluster finalize`, a step that the script lacked, so it gave no verdict. 0.5.0's changelog was read to say that 0.4.0 must open the space first. That holds only before that step.
With it, folders that the real 0.1.0, 0.2.0 and 0.3.0 had left after a kill gave the same answers to about 200 lookups each, and kept their traffic and origins through a release. Serving before the step would need this release to speak to three older sets of rules.
`ReleasedSpaceTest.aSpaceFromBeforeLevel4NeedsOnlyTheUpgradeToBeFinalized` tests it.
