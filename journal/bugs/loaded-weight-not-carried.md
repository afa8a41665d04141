# A release dropped a live weight that equalled the loaded one

**Found by** an outside test of the clients' leads, by a model.

**How it showed.** Traffic set an edge to 500, its loaded weight. The new map gave it 100, and nothing was reported.

**Cause.** "Equals the loaded weight" was taken for "has no traffic".

**Fix.** A bit says that traffic has stated the weight. See [One reading of an edge](../one-reading-of-an-edge.md).

**Cost.** One whole write of the cell's row, the first time for each edge; not measured. Weights that earlier releases stored have no bit.

**Test.** `ReleaseTest.aRowMeansTheSameBeforeAndAfterTheHandOver`.
