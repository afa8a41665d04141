# A large initializer did not load on small nodes

**Found by** an outside test of the engine, by a model.

**How it showed.** A list of 2,900 records deployed, and nodes of 250 MB said "Code length 69426".

**Cause.** On a small heap a call is added before each allocation, which took the method past 64 KB.

**Fix.** If a class does not fit, its methods of 8 KB and more get only the checks that a large heap has. See [the
design](../alike-on-every-node.md).

**Cost.** In those methods the watchdog alone sees what is allocated.

**Test.** `AlikeEverywhereTest.aLargeTableIsRewrittenForASmallHeapToo`.
