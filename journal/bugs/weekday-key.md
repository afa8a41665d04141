# A key from `DayOfWeek`'s hash was saved, and loaded nowhere

**Found by** an outside test of the engine, by a model.

**How it showed.** After the upgrade every call on the space failed, until a rollback.

**Cause.** The two copies of the program that a deploy compares share the JDK's enums, so their hashes agreed.

**Fix.** As for [enum-key](enum-key.md): the code is read. See [the design](../alike-on-every-node.md).

**Cost.** None more.

**Test.** `AlikeEverywhereTest.anIdentityHashIsRefusedInAKeyOrARow`.
