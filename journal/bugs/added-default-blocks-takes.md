# An added field's default blocked older takers

**Found by** an outside test of the core's leads, by a model.

**How it showed.** `Job` gained a `tier`, which its constructor set to "basic" when empty. A client with the older record could
then take nothing, not even what it had just written.

**Cause.** The take compared the decoded record with the defaults, after the constructor had run.

**Fix.** A tuple also fits if its stored bytes hold no data past the taker's fields.

**Cost.** None.

**Test.** `OldBytesTest.aDefaultThatAConstructorFillsInIsNoData`.
