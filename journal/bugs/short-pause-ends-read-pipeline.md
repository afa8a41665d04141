# A short pause ended a pipeline of reads

**Found** by an outside check of [an earlier fix](probe-hides-half-close.md), by a model. No release has it.

**It shows** when a client pipelines 200,000 reads, and the node stands still for 0.5 s. Two seconds later a read got 429, and the connection closed.

**Cause.** The server stopped probing a client that it had not seen for 2 s. After a gap, replies do not count as seeing it, and reads need no probe, so those 2 s passed while replies flowed.

**Fix.** Only a single gap of 2 s stops the probes, and only while a change waits, since a read overwrites nothing.

**Cost.** None.

**Test.** `StalledReadsTest`.

**On the way.** The test's first form answered reads at once, so the server never read far ahead, and it passed without the fix.
