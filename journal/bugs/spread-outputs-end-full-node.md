# A rule that overfills many partitions ends a node

**Open. Found** by an outside check of other fixes, by a model.

**It shows** when tasks emit 20 kB tuples over 64 partitions of six unevenly filled nodes, in four runs of five.

**Cause,** by reading. What is on its way is bounded for each channel, and not for the receiving node.

**Tried.** Nothing yet.

**Test.** `tools/known-issues/spread-outputs-end-full-node.py`, which is expected to fail.
