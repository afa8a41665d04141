# With --join, a lone node served from a folder that it knew to be old

**Found by** an outside test of the data folders, by a model.

**How it showed.** The node logged that its folder was a copy, and then served 100 of 200 confirmed rows.

**Cause.** With seeds, the start leaves the verdict to them, since the cluster may have grown. If they knew no better, nothing looked at the loss again.

**Fix.** An only voter that is amnesic does not stand until an era has begun. Status names `cluster accept-data-loss`, and the node's `--accept-data-loss` works too. See [telling an old copy](../telling-an-old-copy.md).

**Test.** `EmptiedDisksTest.aLoneCopyFromBeforeARebootWaitsUntilItsLossIsAccepted`.
