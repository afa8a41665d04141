# A write of many rows that end in zeros is refused as too large (open)

**Found** by an outside test of the core, by a model.

**It shows** when one Java `write` has 20,000 empty histograms of 4 kB for one partition of a 400 MB node. It gets `TOO_LARGE`.

**Cause.** `Batch.stableSize` counts a tuple without its trailing zeros, or rounded down to 4,096 bytes. A piece that should have 512 KiB has 62 MB.

**Not tried.** A keyed write's repeat must be cut as its first attempt was, also across a deploy or a release. Writes without a key could be cut by their real size.

**Test.** `tools/known-issues/zero-rows-too-large.py`, which is expected to fail.
