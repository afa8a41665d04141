# An older layout got no numbers while it had a constant that the program lacked

**Found** by an outside test of [the fix for namesakes](namesake-records-confused.md), by a model.

**It showed** after the rollback of a deploy that had added both a constant and a field under 0.3.0. Writes still erased the field.

**Cause.** The join of two texts kept either the numbers or the further constants.

**Fix.** It keeps both.

**Cost.** None.

**Test.** A case of `LayoutTest.onlyConstantsAtTheEndOfAnEnumMayDiffer`.
