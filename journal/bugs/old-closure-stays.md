# `open` did not lift a closure from 0.2.0

**Found by** an outside test of Meridian, by a model.

**How it showed.** After the upgrade, `open` was acknowledged and the road stayed closed.

**Cause.** 0.2.0 stored a closure as a weight of -1, which later releases took for a speed of 0.

**Fix.** A speed of 0 is now marked as stated, and `open` gives an unmarked -1 the loaded weight. A release carries it over unmarked. See [One reading of an edge](../one-reading-of-an-edge.md).

**Cost.** A speed of 0 that 0.3.0 stored cannot be told from it, so `open` lifts that too, until the feed repeats it. The changelog says so.

**Test.** `ReleaseTest.openLiftsAClosureThatIsOnlyAWeight`.
