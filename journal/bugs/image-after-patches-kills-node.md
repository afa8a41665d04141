# A follower exited as it caught up from an image

- **Found by** an outside test of histories under faults, by a model.
- **How it showed.** A rule changed rows in place. A running node was paused or cut off until it needed an image, and then exited
  with `0 > -38109`. One cut of 5 s ended four of five nodes.
- **Cause.** `Store.bytesReplacedSince` subtracted the counters of the image's new store from those of a version of the old one, and
  gave the negative result to `Math.clamp` as a bound.
- **Fix.** [Stores are compared only within a lineage](../an-image-starts-a-lineage.md), where the cost is too.
- **Tests.** `ThemedStormsTest.aRunningReplicaTakesAnImageThoughItsRowsHaveOftenBeenPatched` threw the same exception before the fix.
  `OldVersionsTest.anImageSharesNothing…` checks the charge.
