# A clone of a running node gave a partition two leaders

- **Found by** an outside test of replication, by a model.
- **How it showed.** A copy of node 3's folder ran at another address. Node 2 lost the original and took the clone. After a split both sides acknowledged
  writes; on healing node 2 crashed, and its side's rows were lost.
- **Cause.** The clone became sure by an entry that named it, and the original stayed sure. One seat counted in two majorities.
- **Fix.** [The entry that names one boot id ends every other](../one-seat-many-folders.md), where the cost is too. Peers may still disagree on which process is
  the node; that can stop a group, but no longer splits it.
- **Test.** `RestartRuleTest.aSupplantedFolderCommitsNothingUntilTheOthersHaveNamedItAnew`.
