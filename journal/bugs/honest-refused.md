# Pure code was refused

**Found by** an outside test of the engine, by a model.

**How it showed.** `ZonedDateTime::toInstant`, and `nextSetBit` on a lookup table.

**Cause.** A method reference names the interface that declares it, which was not listed. And every `next...` counted as a change,
for `Random`'s sake.

**Fix.** The interfaces of `java.time.chrono` that its values have are allowed, with `ZoneRules` and `StringBuffer`. What changes
an object is now listed by class. See [the design](../alike-on-every-node.md).

**Cost.** None.

**Test.** `AlikeEverywhereTest.plainJavaComputesOnOneThread`.
