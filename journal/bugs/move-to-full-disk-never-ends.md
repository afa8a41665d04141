# A move to a node whose disk filled never ended

**Found** by an outside test of the operator's tools, by a model.

**It showed** when another program filled a newcomer's disk during its copy. The partition refused every write, adding nodes changed nothing, and a drain of the newcomer never ended.

**Cause.** A move was turned only from a node that was gone. And a leader counted the full disk of a learner that held nothing.

**Fix.** A move is also turned from a node that is full, or that has no copy yet and would be over its capacity. It goes to a node with room, or else back to the one that it was leaving, if that is up.
A move that can do neither is named as lacking room, and uses up nobody's turns. A learner that has saved nothing no longer stops writes.

The map does not say which node of a move is the newcomer. So a move goes back only on the evidence of reported sizes; without that, two full nodes would pass a replica to and fro.

**Cost.** A full node that is an old holder may be replaced in the same move, which is one more copy.

**Tests.** `MovesOnFullDiskTest`, and in `RoomTest` the three cases `…ANodeThatFills…`.
