# A task's outputs to many large merged tuples ended its node, and so did a restart

- **Found by** a model's checks of [the fix for writes](small-write-to-merges-ends-node.md).
- **How it showed.** One task added a line to each of 1,500 tuples of 100 kB, and a node of 512 MB died. Under such writes, nodes of 256 MB died when one restarted.
- **Cause.** A task's merges were one entry. A write was cut only until its entry fitted an idle leader, which left entries of about 20 MB for a follower to catch up with.
- **Fix.** [Merges span several entries](../owed-merges.md), from level 6 on.
- **Test.** `LargeMergesTest`. Its refusal of calls that cannot be cut now runs at level 5.
- **Left.** Until `cluster finalize` both remain: `unfinalized-merges-end-node`. A leader of 0.5.0 would ignore the stored rest.
