# After a power cut, a machine at a new address could not replace a lost one

- **Found by** an outside test of leads in the core, by a model.
- **How it showed.** All three nodes lost power, and one never returned. An empty node with `--id 3` at another address could not join, and no group elected.
- **Cause.** A newcomer took a member's place without a majority only at that member's address. Otherwise it asked the control group, which was waiting for it.
- **Fix.** After two refusals, and only while the control group cannot answer, a node that was told a member's id asks that member's address. Unless the member answers, it takes the place. It lists
  the member's last boot id as its own, or the first map after the election would call it superseded. This is safe only since
  [two folders cannot both count for one seat](../one-seat-many-folders.md).
- **What failed on the way.** At first it did so after any two refusals. It then started before a working control group had noted the change, and
  `ReturningMachinesTest` showed that the old machine could start beside it.
- **Cost.** None measured; the question waits up to 6 s for a silent address.
- **Test.** `OldFoldersTest.anEmptyMachineAtANewAddressTakesThePlaceThatEveryGroupWaitsFor`.
