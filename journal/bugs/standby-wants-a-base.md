# A standby could not be promoted from a target without a base

**How it showed.** Seed 1700014414 stalled in the last check of 0.7.0. Its follower was killed between its first step, which holds the whole space, and the file that names that step as a base. The cluster's storm ended before a successor had saved another.

**Cause.** `restore` starts from such a first step, and so did the standby. But each later look at the target took "no base" to mean that it had been emptied, so the standby stayed where it was, and only `promote --force` would have ended the wait.

**The fix.** A target counts as emptied only if its first step is gone too. `ContinuousBackupTest.aTargetWithoutABaseServesAStandbyOnlyWhileItHasItsFirstStep` failed without that.
