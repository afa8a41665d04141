# A match missed a parked arrival that had skipped a field

**Found by** an outside test of the core, by a model, on real processes.

**How it showed.** JSON skipped an added `limit`, and a merge parked it. A scan showed `limit: 0`, but `?limit=0` found nothing, also after the bag had lost its merge.

**Cause.** A parked arrival keeps [the mark of the skipped field](json-erases-earlier-added-field.md) for its retry, and `Sieve` compared those two bytes with the default's one.

**Fix.** The sieve passes a tuple with the mark to the full test, and fills the defaults in where it judges by bytes alone.

**Considered.** Filling them in when the bag loses its merge would let a retry erase the waiting value, if the merge came back first.

**Left,** by reading. `hasDataAfter` counts the mark as data, so an older client's take was thought to refuse any such tuple.
A trial on an embedded node did not show that. While the tuple was parked, no take got it, with either record. After a retry the older record took it, whether or not the bag had lost its merge by then.

A second model read the code again, and found a narrower case. A retry into a merge removes the mark. But if the bag has lost its merge, `Changes.retry` frees the tuple where it lies, with the mark.
An ordinary take still gets it, since `Search.narrowTo` accepts decoded defaults. Two checks go by the bytes alone: `Takes.tooWide`, for a take with an idempotency key, and `TupleType.wouldLoseData`, after a rollback.
Those kept the tuple from a record that lacks the skipped field, as a test with a rollback then showed. `hasDataAfter` now fills the defaults in first.

**Test.** `SkippedFieldsTest.aParkedArrivalMatchesTheDefaultsOfItsSkippedFields`, and `aSkippedFieldIsNoDataThatAnOlderTakerWouldLose`.
