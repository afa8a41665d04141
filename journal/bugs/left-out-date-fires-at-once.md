# A left-out `LocalDate`, `Long` or `int` still fired at once

**Found by** a model that tested 0.8.0 before its release.

**How it showed.** A deploy added a `LocalDate` to an order, and a rule that cancels on that day. An older client's order was confirmed and cancelled.

**Cause.** [The check](added-instant-surprises.md) had a list of the types that can hold a time, with only `Instant` and `long`.

**Fix.** The list is gone. [A test of causation](sound-write-refused-as-undated.md) varies every left-out number, date and duration, also in nested records.

**Test.** `LeftOutTimesTest.aTimeOfAnyTypeMustBeGiven`.
