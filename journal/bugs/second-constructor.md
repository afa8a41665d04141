# A bare number was stored through a record's other constructor

**Found by** an outside test of what the product assumes of its libraries, by a model.

**How it showed.** `Money(long cents)` also had a constructor from euros. The JSON `1990` in its place was stored as 199,000
cents.

**Cause.** Jackson takes any constructor of one scalar for a way to read that scalar.

**Fix.** `RecordShape` knows only the canonical constructor, and a record is always an object. See [One shape of JSON for each
type](../one-shape-of-json.md).

**Cost.** None beyond the refusal.

**Test.** `JsonTest.aValueThatWouldChangeIsRefused`, the case `price`.
