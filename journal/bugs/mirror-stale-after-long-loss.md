# A mirror was stale after an accepted loss

**Found by** an outside test of the operator's tools, by a model.

**How it showed.** One node of three was down for 70,000 versions, and the other two were then lost. After `--accept-data-loss` the space went on at 65,540. A running mirror's `fresh()`
gave version 70,004 with a lost row, and Meridian routed over a road whose closure it had just acknowledged.

**Cause.** A [new life](../a-new-life.md) skipped a fixed 65,536 versions, which a mirror alone uses up in two hours. The test for it found two more ways to a second meaning:
- The step into the new life closed the survivor's open version, and kept a snapshot of it. The lost history had closed that number with other rows. A mirror that showed it was told
  that nothing had changed, and kept the lost rows for good. That took a loss of only one version.
- A lone node that went back to the same state twice bid the same version twice.

**Fix.** `SkippedVersions`: a life skips a sixteenth of what is left of the space's 10^12 versions, once for each era that the partition has passed. So it stays below a successor of the
same name, and JSON's numbers stay exact. Each replica drops its snapshots and pins as the life begins, so a mirror fetches all that it holds again, and a scan's cursor expires.
A skip is 65,536 more than a multiple of 2^28, since a trace's time has only 28 bits for runs and tiers.

**Not taken.** The era in a version's high bits would leave 2^32 versions to a life, or pass 2^53. Ending a mirror that sees a lower version misses a space that has caught up unseen.

**Cost.** Run numbers jump by about 6 × 10^10. A scan or backup that spans the loss fails and must start again. The skip is a margin and no proof: the first lasts two years at a thousand
versions a second, the tenth over one, and after about 85 losses of one space it is 65,536 again.

**Test.** `LostVersionsTest`; four of its six cases failed before.
