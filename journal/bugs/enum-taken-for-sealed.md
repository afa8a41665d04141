# An enum whose constants were named like records made writes erase an added field

**Found** by an outside test of the core, by a model.

**It showed** with `Wallet(Card card, Cash cash, Kind preferred)` and `enum Kind { Card, Cash }`. A write that left off an added field set it to 0.

**Cause.** A layout spells an enum like a sealed interface, and its reader tells them apart by whether each part names a type. It then passed over the wrong bytes.

**Fix.** Such a constant is written `Card#0`, with [a number that no type has](namesake-records-confused.md).

**Cost.** None.

**Test.** `AddedFieldsTest.aLayoutsTextTellsAConstantFromARecordOfItsName`.
