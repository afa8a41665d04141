# Two steps took memory in proportion to a partition

**Found by** a model that read the code, and then shown in tests of the store, not on real processes.

**How it showed.** A tuple that began to wait behind 5,000 parked arrivals stored 5,000 dates in one step, uncharged. And each page of a deploy's check of
a held space gathered all changed keys, and all changed rows of a key.

**Cause.** Neither `ParkedArrivals.dateBefore` nor `Exports.addChanged` had a bound.

**Fix.** Only the last parked arrival gets the date. Those before it share that, and it passes the date back when it goes. A page of changes keeps
50,000 keys at most, streams their rows, and also ends after 50,000 unchanged ones.

The refusal of a program whose tasks do not fit advised takes, which wait during a stalled run. In a space with runs it now says so, and names a lighter program.

**Cost.** Removing a dated parked arrival takes about 65 more look-ups. Each page still walks the difference of the two states, without keeping it. No format changed.

**Test.** `RegroupingTest.manyParkedArrivalsShareOneDateAndKeepItAsTheLastOnesGo`, `ExportsTest`, and `FullSpaceTest.inRunsThatRefusalSaysThatTakesMayHaveToWait`.

**On the way.** Dating each arrival as it is parked would add 48 bytes to each, on the path that already fills nodes.
