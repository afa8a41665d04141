# The folder that a lone node had moved away from served old data (mended with `--join`)

**Found** by a model's check of the changes for old copies.

**It shows** when a lone node moves to another machine and grows there, and its first folder is started with `--join` while the members are out of reach. It served 100 of 200 confirmed rows.

**Cause.** The folder still matched its machine's witness, so its replicas were sure, and only unsure ones wait for the `--join` addresses.

**Fix.** If the saved map has never had a second member, and `--join` names another node, the replicas start unsure, as after a reboot. `LoneVoters` does the rest. The folder is not called old, so an original is never refused.

**Cost.** Such a start takes 5 s longer, and waits until each `--join` address answers, as it already did after a reboot. Status says whom it waits for.

**Test.** `OldFoldersTest.aLoneNodesFolderLeadsNothingOnceItHasMovedAndGrownElsewhere`.

**On the way.** Without `--join` nothing can be done: the folder, the witness and the arguments are exactly those of a lone node that restarts, and no packet arrives. That stays the known issue `moved-node-old-folder-serves`. A cluster that has shrunk to one node is left out too, since its `--join` often still names the departed, and it would then not restart.
