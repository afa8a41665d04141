# A scan went on in another cluster

- **Found by** an outside test of recovery in the field, by a model.
- **It showed** when an HTTP reader retried its `next` across a rebuild. It got rows that were written after the restore.
- **Cause.** A cursor held a space's number and a version, and both are used again. No connection lasts, so checking calls alone would not have helped.
- **Fix.** Cursors and the ids of parked tasks hold the cluster's id. [Every call names its cluster](../naming-the-cluster.md) has the design, what was rejected, and the cost.
- **Test.** `OtherClusterTest.aScanDoesNotGoOnThere`; `DamagedTextAndFilesTest` for the tokens of 0.3.0.
