# After a restore, Meridian's reader replayed a partition that had been idle since the upgrade

**Found** by an outside test of Meridian on real processes, by a model. No release has it.

**It shows** when a partition gets no record between `cluster finalize` and a backup. With `--restored`, its old rows overwrote later writes: a reopened road was closed again.

**Cause.** The reader stored its place at its start and with each request, but only under the rules of level 6. A backup without a place was taken to be older than the group.

**Fix.** An idle reader stores its place within seconds of the rules' upgrade.
That leaves a reader that was down, or was still 0.5.0's. So the bookmark notes when a space has had rows without their offsets, and `--restored` then refuses a backup that has no place, until an operator sets the offset.

**Cost.** Until the rules are upgraded, each idle partition asks for the service's status every five seconds.

**Test.** `tools/kafka/run.py --mishaps restored_after_upgrade`. Its relay plays the older rules, since this release cannot load them.

**On the way.** Going on after the last uncounted row would need no operator, but would skip rows for a backup from before the upgrade.
