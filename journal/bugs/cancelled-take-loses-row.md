# A cancelled take lost a row, or brought back a removed one

**Found by** an outside test of recorded histories, by a model.

**How it showed.** A rule counted events in a row that held 100. A take of the row was cancelled, one more event came, and the row held 1. If the row was
removed in place of that, it came back. Each happened in about 140 of 360 cancelled takes.

**Cause.** The take was a plain removal, which tasks and writes saw at once. The client gave the row back with a second write, which dropped it if any row was
there by then, and added it if none was.

**Fix.** The take's [handover](../handing-over.md) holds the key until the client says whether it keeps the row. In runs it holds up the run's writes.

**Cost.** See [the design](../handing-over.md#cost).

**Test.** `HandoversTest.noTaskActsOnTheAbsence…`, `aRowThatIsRemoved…`, `noReadMissesATuple…` and `aNewLeaderStillHoldsTheKey`; and the simulator's storms,
which now cancel takes.
