# An emptied machine at a removed node's address could not join

**Found** by an outside test of the operator's tools, by a model.

**It showed** after `cluster remove --accept-data-loss` had lost every replica of a partition, so that the removed nodes stayed on the map. Each machine came back empty, took its old id,
was told that it had been removed and should be emptied, and exited. `status` then called the lost partition "electing a leader".

**Cause.** An empty folder without `--id` takes the place of the member at its address. Neither the control group nor the node asked whether that member had been removed.

**Fix.** Both pass over removed members, so the machine joins as a new node.

**Cost.** Until the space is dropped, `status` lists two nodes at that address, one of them down.

**Test.** `ControlMachineTest.anEmptyMachineAtTheAddressOfARemovedMemberIsANewNode`.
