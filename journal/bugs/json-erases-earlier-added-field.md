# JSON erased an added field that it left out before a later one

**Found by** an outside test of the engine, by a model.

**How it showed.** `Account` gained `limit`, and then `note`. A write with a note and no limit got 200, and the stored limit of 900 became 0.

**Cause.** A tuple's bytes can end early, but cannot skip a field. The reader filled the gap with a default, which the leader took for a given value.

**Fix.** For a table or a merged bag, such JSON is refused with the name of the missing field. That includes the fields that nested records have gained. A plain bag's tuple replaces nothing, and still gets defaults.

**Cost.** The write is refused even if there is no stored row, since the reader cannot know that. A writer that omits empty optionals must give `null` for them.

**Test.** `NestedFieldsTest.jsonErasesNoAddedFieldThatItLeavesOut`.

**On the way.** Serving the write would be better, and needs a new form of writes on the wire, in the inbox of a space with runs, and at merges. That would protect nobody before `cluster finalize`.
Filling the gap from a read races with other writers. Marking it by an overlong zero works for integers and text, but not for a `double` or a UUID.

**After a check.** A model found that the refusal broke 0.5.0's manual, since most serializers omit an empty optional. From level 6 on the write is served, by the overlong zero after all.
Every codec reads it as the default, so it passes through batches, appends, inboxes and backups unchanged. `AddedFields` fills it in where the tuple meets the stored one, and a merge that would erase the value parks the arrival.
Each stored tuple of a type with added fields now costs a scan of its bytes. `SkippedFieldsTest` is the test.
The refusal stays before `cluster finalize`, and for gaps that have no such zero: floats, bytes, times, decimals, UUIDs, arrays, and the fields of nested records.
A mark for those was weighed again for 0.7.0, and not built. Times, decimals and arrays begin with a varint, and a float could use a NaN, but a byte and a nested field have no spare encoding.
A whole fix needs the skipped places beside the tuple: in the write, the inbox, a parked arrival and a backup.
