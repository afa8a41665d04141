# A new partition did not wait when two of its disks were emptied

- **Found by** a reading of [the design for emptied disks](../emptied-disks.md), and then shown by an outside test of the core, by a model.
- **How it showed.** The control group went down just as a space was made. The partition took 200 rows, and two of its disks were emptied. It then served 100.
- **Cause.** A node ended its amnesia if the map showed that the group had never reported a leader. But a group commits without that report. The rule was there for nodes that crash while they first join, and return with a folder that looks emptied.
- **Fix.** The rule is gone. A folder now saves its boot id before it asks to join. After a crash it can see in the map that a group was founded on this very folder, which has lost nothing.
- **Considered.** Acknowledging no write until the map shows the group as formed. A new space would then depend on the control group.
- **Cost.** One sync before a node joins. A new group also waits for `cluster accept-data-loss` if most of its founders were down and then return with empty disks. Nobody can know that they did not commit.
- **Test.** `EmptiedDisksTest.aNewGroupWaitsIfMostOfItsFoundersReturnEmpty` and `foundersThatCrashedAsTheyJoinedStartANewSpace`. They replace a test that emptied the founders and demanded that the group go on, which is the bug.
