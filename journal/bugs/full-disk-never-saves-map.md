# On a wholly full disk, a node kept its ballast and saved no map

**Found** by an outside test of the operator's tools, by a model.

**It showed** after another program had filled an idle node's disk to the last byte: `drop`, `pause` and `drain` hung, while status said healthy.

**Cause.** Only the log asked for the ballast, and an idle log has room written ahead. The map waited for room for ever, and a node acts only on a saved map.

**Fix.** A small file that finds no room counts as the log does: the disk is reported full, and the reserve and then the ballast go.
A disk with next to nothing free also counts as stalled before any write fails, so `can-stop` and `healthy` no longer rely on it.

That alone failed on real processes: the other program was still writing, and took the ballast's room too. So a node that cannot save a map hands over its leads, as one that limps does.
And it says that it knows of its drain without waiting for its disk.

**Cost.** If such a node dies just as its drain ends, it joins as a new node at its next start, as one does that was down when it was drained. A program that is larger than the ballast makes the node give it up in vain. It takes it again once there is room.

**Tests.** `MovesOnFullDiskTest.aLeaderWhoseBallastIsTakenToo…`, `StorageTest.anIdleNodeGivesUpItsBallastToSaveAMap` and `anIdleDiskWithNoRoomLeftCountsAsOneThatSavesNothing`.
