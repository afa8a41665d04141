# A node that missed the news of its admission passed for an emptied one

- **Found by** the simulator: in seed 846126440 of 0.6.0, four partitions waited for good over "the disks of node 2 and node 3".
- **Wrong guess.** That node 3's power cut was taken for a loss. A print of each new boot id showed that its replicas were amnesic from its first second, before any fault.
- **Cause.** Its request to join was granted, and the answer came too late. A space was placed on it before it asked again. An empty folder that finds replicas on itself in the map must assume that it has lost them,
  unless that very map admits it. Its partners were then cut off, so it was still amnesic when node 2's disk was really emptied. Two amnesic replicas of three need an operator's word.
- **Fix.** The map keeps the boot id with which each member was admitted. A folder that asked under that id has lost nothing, however late it hears. The id is cleared once another folder, or the node as a member, brings a new one.
  It survives a reboot of the applicant. This needs level 7.

| Option | Why not |
|---|---|
| Admit a node as down, so that it gets no replica until it has spoken as a member | It needs no format, but a space that is created just after `serves` would race with that second step, and start on too few nodes. |
| Remember that an earlier map lacked the node | Another folder may have been admitted under the id since, and have run. |

- **Cost.** Eight bytes and a mark for each member in the map, and one more edit at its first reboot.
- **Tests.** `EmptiedDisksTest.aNewcomerThatMissedItsAdmissionIsNotTakenForEmptied`, after a kill and after a power cut; both waited for good before. `butItIsIfAnotherFolderHasRunInItsPlace` keeps the wait where it is due.
