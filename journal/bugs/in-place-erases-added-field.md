# A rolled-back rule that changed a row in place erased its added field

**Found** by an outside test of the core, by a model. It came with [the unpacking of such rows](unpacked-rows-not-in-place.md).

**It showed** after the rollback of a deploy that had both added a field and packed an array. The next change in place emptied the field, and nothing was parked.

**Cause.** A row with a stray packed array is encoded anew by the running program, which lacks the field. Only `set` and `put` gave a row its lacked fields back.

**Fix.** `TableAccess` does that for every row that it stores whole.

**Cost.** None, unless the program lacks a field.

**Test.** `OldBytesTest.aRolledBackRuleThatUnpacksARowInPlaceKeepsItsAddedField`.
