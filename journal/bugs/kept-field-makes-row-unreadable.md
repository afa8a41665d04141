# A kept field can make a row unreadable

**Open. Found** by an outside check of other fixes, by a model.

**It shows** when `Limit(id, low, high)` demands `low <= high`, 10 to 20 is stored, and JSON gives only a `high` of 5. The write is confirmed, and scans then get 400. 0.5.0 does the same for a last field.

**Cause,** by reading. `AddedFields.complete` joins bytes, and nobody runs the constructor on the result.

**Tried.** Nothing yet. The write could be refused beside `OlderWriters.requireNestedKept`.

**Test.** `tools/known-issues/kept-field-makes-row-unreadable.py`, which is expected to fail.
