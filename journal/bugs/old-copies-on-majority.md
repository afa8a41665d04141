# Old copies of folders passed for a reboot even where something showed their age

- **Found by** a reading of [the design for emptied disks](../emptied-disks.md), and then shown by an outside test of the core, by a model.
- **How it showed.** Two of three folders were copied, the third node fell behind, and the copies were put back. The cluster was healthy with 100 of 200 rows.
- **Cause.** A start ignored the witness of the folder that the copy had replaced. And a replica that heard of a later boot id of its node became only unsure, which a quorum of every voter overrides.
- **Fix.** Either sign now makes a replica amnesic, so two of them make their group wait.
  - The witness also holds the folder's boot id and position. A copy with that boot id and a shorter log has lost its end. The new bytes lie in padding that 0.5.0 ignores.
  - A replica knows the boot ids that it has had since it was sure. If a log that is no older names any other, another folder has acted in its place. A request for a vote already carries that name.
- **Considered.** The boot id in the map, or a witness's position alone. Both also condemn an original folder whose node has run on an empty one meanwhile, as when a volume was not mounted. Putting that back is the remedy for a group that waits.
- **Open.** The case as it was found: the witnesses are gone, and the survivor saw no later boot id. Those disks equal the ones that a power cut would have left at the time of the copy, and then the cluster must serve.
  A peer's log also shows nothing against a replica that was unsure when the node last stopped, since that does not know all its boot ids.
- **Cost.** A cluster whose folders are all taken back to copies, with no reboot in between, waits for `cluster accept-data-loss`. A lone node without `--join` then needs `--accept-data-loss`. An original folder that is put back also counts as old, if a leader had begun to fill the empty one that stood in for it.
- **Test.** `DamageTest.anOldCopyOfTheFolder` and `EmptiedDisksTest.oldCopiesCountLikeEmptyDisksIfTheSurvivorHasSeenLaterFolders`. `oldCopiesThatNothingShowsToBeOldStillLoseWrites` shows what is open.
