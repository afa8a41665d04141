# A discard said `Refused`, and had discarded tasks

**Found** by an outside test of the clients, by a model.

**It showed** with one partition's three nodes down. `discardAll` was refused, and 18 of 40 tasks were gone.

**Cause.** Retrying or discarding all is one change for each partition and type, and the call ended with the first failure among them.

**Fix.** It waits for all and judges them as a write does: `Refused` only if every part was. The other calls that fan out changes are
a watch's start, which is undone if it fails, its end, and a restore, which is not done until it says so.

**Cost.** A failure is reported when the slowest partition has answered or timed out.

**Test.** `ParkedArrivalsTest.aDiscardThatOnlySomePartitionsHaveMadeIsNotRefused`. Killing nodes in the simulator did not show it: a partition with one replica
left failed first, as unknown. So one partition is made to refuse.
