# After a rollback from tiers, a carried task silently lost its place at its key

**Found** by an outside test of recent fixes, by a model. No release had it.

**It showed** after a rollback from `inTiersInPlace` while a run was open. Six triggers at one key, of which the odd ones emit to an earlier tier, ran in the order 2, 4, 6, 1, 3, 5.
The odd ones also saw a client's later write. `await` said finished, with nothing parked.

**Cause.** 59431f73 parked such a task and retried it by itself in a later, joint run. A parked trigger holds up neither clients' writes at its key nor, outside `inOrder()`, younger triggers.

**Fix.** That commit is reverted. Holding the key until the joint run was not tried.

**Cost.** The two bugs that it mended were open again for a while. [The one](rollback-from-tiers.md) and [the other](lease-refused-after-tiers.md) have since been mended without carrying anything.

**Test.** `GainedTiersTest` again requires that such a task stays parked until it is retried.
