# `cluster remove` deleted a local node's folder

- **Found by** an outside test of the operator's commands, by a model.
- **How it showed.** After `remove --accept-data-loss` on a local cluster, the folders that held the last copies of a row were gone.
- **Cause.** It cleared up as `drain` does.
- **Fix.** Whichever command clears a node away asks the map whether it was removed, and if so renames its folder to `removed-N`. It cannot stay where it is,
  since the id is used again.
- **Cost.** The operator deletes such folders.
- **Test.** `ClusterCommandTest.aRemovedNodesDataStaysEvenWhenItsIdIsUsedAgain`.
