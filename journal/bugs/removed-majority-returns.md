# Removed nodes came back with a higher map version, and took the cluster over

- **Found by** a second outside test of the core, by a model.
- **How it showed.** Two of three nodes were removed while paused. They woke out of reach and made 120 changes to their own map. A survivor then took that
  map, the new nodes were told that they had departed, and rows written after the removal were gone.
- **Cause.** A node without a control leader asks its `--join` addresses for the map. No hello guards that call, and it took any higher version, or applied foreign changes to its own map.
- **Fix.** From such a source only a whole map is taken, and not one that keeps a node which this map has shut out or seen leave. See
  [the design](../one-seat-many-folders.md#copies-of-the-once-lone-node).
- **Cost.** While the control group has no leader, news costs a whole map in place of its changes.
- **Tests.** `AcceptedLossTest.aRemovedMajoritysMapsReachNoSurvivor`, with few changes and with many; `MapHistoryTest`.
