# A disk that fills twice in ten seconds has a write refused

**Found by** `Endurance` in the simulator, once in 2,400 seeds. The seed, 140002430, has that history only without indexes in the random programs.

A node with a low disk withdrew, gained a little room, returned, and was full again 0.35 s later. A write was then refused as `FULL`, although a majority had room.

**Cause.** A leader holds writes back for the first 3 s of a shortage, so that the full node can withdraw. It took a shortage to be over only after 10 s without a refusal.
The second came 5.4 s after the first, so its 3 s counted as spent. The change that the seed was testing had only shifted the schedule.

**Fix.** A shortage also ends when the leader admits a write and has room for the largest that it refused.
Ending it at any admitted write would be wrong for a node that must stay and is nearly full: small writes would keep a large one waiting until its timeout, where it should be refused.

**Test.** `FullNodeTest.aDiskThatFillsAgainSoonAfterItsReturnHasNoWriteRefused`.
