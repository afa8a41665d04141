# Leases under idempotency keys ended a majority with 10 MB stored

**Found** by an outside test under stress, by a model.

**It showed** within 10 s, as four workers leased and released ten jobs of 100 KB at a time.

**Cause.** Each reply is stored with its tuples for 11 minutes, and no call but a write asked for room.

**Fix.** Every change passes one gate; see [the design](../one-gate-on-growth.md). Ten other calls grew a full node in the same way.

**Cost.** That load is refused as `full` after about 300 leases on nodes of 512 MB, until replies expire.

**Test.** `AccountAgainstHeapTest.aCallThatIsRepeatedOnAFullNode`, and `FullPartitionTest.keyedCallsPassAgainOnceTheirRepliesHaveExpired`.
