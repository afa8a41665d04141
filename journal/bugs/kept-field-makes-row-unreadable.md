# A kept field could make a row unreadable

**Found by** an outside check of other fixes, by a model.

**How it showed.** `Limit(id, low, high)` demanded `low <= high`, 10 to 20 was stored, and JSON gave only a `high` of 5. The write was confirmed, and scans then got 400. 0.5.0 does the same for a last field.

**Cause.** `AddedFields.complete` joins bytes, and nobody ran the constructor on the result.

**Fix.** `OlderWriters` decodes the joined row, and refuses the write if that fails. `Merges` does the same, and the arrival is parked.
In a space with runs a write is confirmed before it meets its row, so the check first plays the waiting writes and removals. Otherwise it would refuse a write that an earlier one has made sound.

**Cost.** A write that leaves fields out runs the constructor once more. In runs it also reads up to 64 KiB of waiting writes, and all of them before it is refused. Not measured.

**Open.** In runs, a rule may change the row after the check, and so may a write in a larger backlog: [mended later](confirmed-write-spoils-row.md).
The write has been confirmed by then. Storing it with defaults would erase the kept values in silence, which is worse than a row that a whole write mends. Tables have no place to park it.

**Test.** `JoinedRowsTest`.
