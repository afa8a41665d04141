# Folders that returned to an earlier path counted as damaged

**Found** by an outside test of the operator's tools, by a model.

**It shows** when a stopped cluster's folders are renamed, work there for a while, and get their names back without a reboot. Every node reported lost data, and the cluster waited for an accepted loss.

**Cause.** The first path kept its witness. A start saw that this was stale only if the witness's segment still existed, and once that was recycled it took "not found" for "not reached".

**Fix.** A witness is dropped if the folder has a related but other boot id, and all its segments are later than the witness's. The replicas are then unsure, as after any move.

**Cost.** An old copy that has run elsewhere for that long, and is then copied over the original, is only unsure too. The map's boot ids still show it up in a cluster. A witness of 0.5.0 has no boot id, and is judged as before.

**Test.** `StorageTest.aFolderThatReturnsFromLongWorkElsewhereHasLostNothing`.
