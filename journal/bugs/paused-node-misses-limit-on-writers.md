# A node that missed a deploy let a writer take

**The fault.** A node calls the leaders as the cluster's owner, so it judged an HTTP caller by its own copy of the program. One that was paused during the deploy that added `@OpenToWriters` let a take, a removal or a discard through. Writes were safe, since a leader refuses a text that an older program has read.

| Option | Why not |
|---|---|
| Confirm the map before each such call | Every take would need the control group. |
| Fence takes, removals and discards by revision | Three mechanisms, and each new verb must remember it. A waiting take would end at every deploy. |
| Tell the leader (chosen) | The node opens each space a second time for callers with the role `write`, and every request's id says so. The leader already judges Java clients by that role. |

`AccessTest.aLeaderHoldsANodesCallForAWriterToItsOwnProgram` tests it.
