# An older writer's arrival erased an added field of a merged tuple

**Found by** an outside test of runs and upgrades, by a model.

**How it showed.** `Hits` gained a `title`, and its merge took the arrival's. JSON that ended before the title turned "Home" into
"", with nothing parked.

**Cause.** The merge saw the default of a field that the arrival had left out, as if it had been written. The field was kept only
when the merge returned the very arrival.

**Fix.** `AddedFields.mayErase` looks at each field that the arrival lacked. If the result has just the value that the arrival was
read as, and the waiting tuple had another, the arrival is parked. Fields that neither had are cut off again, so that they still
count as unwritten.

**Cost.** For a type that has gained fields, each merge walks both tuples, and a short one is decoded again.

**Test.** `OldBytesTest.anArrivalIsParkedIfItsMergeWouldEraseAFieldThatItLeftOut`.

**On the way.** Filling the field in before the merge would double a sum. Comparing with zeros would miss a constructor that fills
in a default of its own. The first fix put the other side's value into the result, which [was wrong](merge-grafts-losers-field.md).
