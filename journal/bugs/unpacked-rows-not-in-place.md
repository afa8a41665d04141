# Rows that had been packed could not be changed in place

**Found by** an outside test of runs and upgrades, by a model.

**How it showed.** An upgrade removed `@Packed` from an array, and a rule changed it in place. The task was parked for every row
of the earlier program.

**Cause.** `OpenRow` went by the stored bytes.

**Fix.** An outline now knows whether it has a packed array whose field is not marked so, and such a row is encoded anew when it
is opened. Reading that code showed a second fault: a row that was opened from a fresh encoding was patched as if the store had
the same bytes. It is now stored whole unless they are equal.

**Cost.** Each patched row costs one more look in the store, which is on the main job's path; not measured by itself.

**Test.** `OldBytesTest.aRowThatWasPackedCanBeChangedInPlace`.
