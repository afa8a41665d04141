# A row that closed nothing closed a road of the next map

**Found by** an outside test of the clients' leads, by a model.

**How it showed.** `closed` for an edge that only the new map had was answered "closes nothing", yet closed it if it came after the hand-over.

**Cause.** From the hand-over on, a cell forwarded rows, even those that it had ignored.

**Fix.** It forwards the state that the row has left. See [One reading of an edge](../one-reading-of-an-edge.md).

**Cost.** Up to three tuples for one, during a release; not measured.

**Test.** `ReleaseTest.aRowMeansTheSameBeforeAndAfterTheHandOver`.
