# Healthy members took the map of the once-lone node's copy

- **Found by** an outside test of leads in the core, by a model.
- **How it showed.** The copy [led the control group](lone-copy-leads-control-group.md), and 60 deploys took its map past the cluster's. All four healthy nodes ended
  on its map, and a space from before the fault had only empty replicas.
- **Cause.** A higher version was taken for a later map. To the copy the others had departed, and a node that is told so deletes its replicas.
- **Fix.** With `--join` the copy no longer leads. Without it, and out of reach, it still can; the simulator showed that the cluster was then ruined in the same way.
  Now [nodes notice two histories](../one-seat-many-folders.md#copies-of-the-once-lone-node), and the copy stops for good.
- **Cost.** Whatever the copy acknowledged stays in its folder, which no longer starts.
- **Tests.** `OldFoldersTest.aCopyThatHasGoneOnAloneStopsForGoodWhenItMeetsTheCluster`, with its map behind and ahead; `MapHistoryTest`.
