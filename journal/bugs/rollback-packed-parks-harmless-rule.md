# A change of `@Packed` made an unchanged record look changed

**Found by** an outside test of the engine, by a model.

**How it showed.** A deploy grew a nested record and packed its array. After a rollback, a rule that left the record alone was parked, and a client could not write a row back as it had read it.

**Cause.** Whether a writer had changed a field was judged by its bytes.

**Fix.** If the bytes differ, `PlainForm` compares the values. An unchanged field keeps its stored bytes.

**Cost.** A walk over both values, for a write whose bytes differ.

**Test.** `RolledBackValuesTest.packingAnArrayIsNoChangeOfItsRecord`.

**On the way.** Keeping the writer's bytes would be wrong. A set is sorted by its elements' bytes, and the added values follow that order, so they would go to the wrong records.
