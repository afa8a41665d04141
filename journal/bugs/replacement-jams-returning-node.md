# A machine that had tried to replace a member kept the real one out

- **Found by** an outside test of this round's fixes, by a model.
- **How it showed.** Two of three nodes were down, and an empty machine was started with the id of one. When the real one returned, with all its data, the survivor refused it, and no group had a majority.
- **Cause.** Without a control group, [a newcomer takes a silent member's place by itself](replaced-machine-cannot-join.md). Of two processes with one id, peers kept whichever came first.
  On one machine there was a second cause: the newcomer voided the witness of the member's folder, which came back unsure.
- **Fix.** The one at the address in the map displaces any other. So a place is only lent until the control group has given it away. That is safe whatever the newcomer has acknowledged
  meanwhile, since [only one folder counts](../one-seat-many-folders.md). Witnesses are voided only by a lone voter, which has nobody to tell it.
- **What failed on the way.** The first fix passed in the simulator. On real processes the two displaced each other without end, since a link counted only once its first beat had come.
- **Cost.** If groups have already counted on the newcomer, the member's return is like the loss of one disk, and it catches up.
- **Tests.** `ReturningMachinesTest.aMachineThatHasOnlyTriedToReplaceAMemberLeavesItsFolderTrusted`, and `OldFoldersTest.aMemberThatReturnsTakesItsPlaceBackFromAMachineThatTheMapNeverNamed`.
