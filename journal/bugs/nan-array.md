# A match missed an array with a computed NaN

**Found by** an outside test of the engine, by a model.

**How it showed.** A read showed `["NaN"]`, and a match on that counted 0.

**Cause.** Arrays are stored with their raw bits and were matched by bytes. The NaN that x86 computes has its sign set.

**Fix.** A match encodes both sides with one NaN. See [the design](../alike-on-every-node.md).

Storing one NaN would slow every array, and move the stored keys that hold one. So in a *key* that is an array, NaNs with other
bits are still other keys.

**Cost.** None for writes, whose bytes are as before.

**Test.** `StoredFormTest.allNaNsInArraysMatch`.
