# A write of many rows that end in zeros is refused as too large

**Found** by an outside test of the core, by a model.

**It shows** when one Java `write` has 20,000 empty histograms of 4 kB for one partition of a 400 MB node. It gets `TOO_LARGE`.

**Cause.** `Batch.stableSize` counts a tuple without its trailing zeros, or rounded down to 4,096 bytes. A piece that should have 512 KiB has 62 MB.

**Fix.** A piece also ends at 1 MiB of real bytes, and queued writes share a request by their real size. The old rule stays beside the new one, so that other writes are cut as before.

**Left.** A keyed write's repeat must be cut as its first attempt was, so it keeps the old cut until [its plan can be stored](../storing-a-writes-plan.md), at level 5. A completion always keeps it, since its requests are named by their content.

**Test.** `ZeroRowsTest`. Its first form passed without the fix, because a simulated node takes larger calls than a real one. It now measures the calls.
