# A keyed write to large merged tuples stayed half saved

- **Found by** an outside test of the core, by a model. [The fix for writes](small-write-to-merges-ends-node.md) caused it.
- **How it showed.** A write with an idempotency key added to 400 tuples of 100 kB at one partition, and to one at another. Every repeat ended as `outcome_unknown`, with 1 of 401 saved.
- **Cause.** The first partition refused its part as too large for one entry, and a keyed write cannot be cut.
- **Fix.** [Merges span several entries](../owed-merges.md), so nothing is refused for them.
- **Test.** `LargeMergesTest.soAreThoseOfAKeyedWrite`.
- **Left.** Until `cluster finalize` the part is still refused.
