# A node's earlier folder was trusted again

- **Found by** an outside test of replication, by a model.
- **How it showed.** Node 3 moved to a copy of its folder, acknowledged 100 rows with node 1, and went back to the first folder. With node 1 down it
  elected with node 2. The rows were gone for good, and status said healthy.
- **Cause.** The first folder still matched its own witness, and the others believed a replica that called itself sure.
- **Fix.** [A seat counts only under the boot id that the log last named](../one-seat-many-folders.md), where the cost is too.
- **Tests.** `OldFoldersTest.aFolderThatItsNodeHasLeft…` and `ThemedStormsTest.noSavedTupleIsLostToAFolderThatItsNodeHadLeft` failed before the fix.
  `RestartRuleTest.aSupplantedFolderElectsNobody…` has the exchange, and `WitnessTest` the lone node's guard.
