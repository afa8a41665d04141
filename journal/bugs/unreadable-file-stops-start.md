# A bad sector kept a node from starting

**Found** by an outside test of the operator's tools, by a model.

**It showed** when one sector of a checkpoint read as an I/O error. Every start ended with "cannot read", though two peers held the group.

**Cause.** A start took a wrong checksum for damage, but any error for the end.

**The fix that was tried, and undone.** Taking the error for damage would be wrong: shared storage can fail for all nodes at once, and each would empty a good replica.
So the node reads three times, and then asks the cluster. Only if every group has a current majority without it does it delete the file, which the usual repair then finds missing.
Otherwise it tries 30 times, keeps the file, and stops with what to do. This covers segments, checkpoints, `synced`, the map and programs.

**Cost.** Such a start takes 2 s longer. Every start reads the programs once more. An error that lasts 2 s on one node costs it a copy from its peers.
If the peers need this node for a majority, as after a power cut of all, an operator must move the file away.

**Tests.** `DamageTest.unreadableCheckpoints` and `anUnreadableSegment`, on real processes; `UnreadableFilesTest` for the files that must be kept.

**Why it was undone.** A model that had not written it found two faults on real processes, two runs each, with 5 s of read errors.

- A node that had been removed with `--accept-data-loss` came back, found that the others had majorities, and deleted the only copy of 29 rows. It never asked whether it was still a member.
- A member that was restarted without `--join` deleted its only segment, and with it its identity.

A node that does not start loses nothing, and an operator can empty its folder. `git show 6ac2c92b` has that code.

**The second fix** keeps that design, and mends both faults.

- The node reads the folder as if each file ended at its error. What is left says which node, and which stay in the cluster, the folder belongs to. It goes on only if the
  others' map has that stay as a member that is not being removed.
- It deletes nothing. It renames the file, and puts the readable start in its place. So a segment keeps its first record, which holds the identity, and the usual repair sees ordinary damage.

Setting the whole folder aside would have been simpler, but it copies every replica again for one bad sector, and needs the room twice.

**Still refused,** with the reason: a folder whose identity cannot be read, and a file that cannot even be opened. While the node waits it does not listen, so status shows it as down, and only its log says why.

**Tests.** `DamageTest.unreadableCheckpointsAreKeptAndRepaired`, on real processes, and `UnreadableFilesTest`.
