# A busy regional service answered 500

**Found by** an outside test of Meridian, by a model.

**How it showed.** Lookups that had waited about 0.7 s in a queue failed with a null pointer. It was a known issue, untraced.

**Cause.** A view's region was kept among its caches, which go when the view is released. The view then passed for a whole service's.

**Fix.** The region stays when a view is released, so no hand-off can lose it. Holding the view across each hand-off would have left a gap before the first
hold. The queue of long searches holds its view as well, to keep the rows.

**Cost.** Old rows are kept while a search waits.

**Test.** `LoaderTest.aViewThatIsReleasedStillKnowsItsRegion`.
