# A handover ran out while its take was being committed

- **Found by** a model that read the code, and then shown in the simulator.
- **It showed** with all disks stalled for 3.6 s. A take was cancelled, and its row was then removed. The row came back.
- **Cause.** The 3 s of a [handover](../handing-over.md) began with the leader's batch, but the taker hears of it only after the commit.
- **Fix.** A handover notes its entry, and starts afresh at each turn until that has committed.
- **Cost.** None.
- **Test.** `HandoversTest.aHandoverDoesNotRunOutWhileItsTakeIsBeingCommitted`.
