# A drain could wait for a lost partition for ever longer

**Found** by a model that read the code. It was shown only in a test of the coordinator, and never in a release.

**It would show** in a free-running space whose upgrade had been called off many times. Each call-off doubled the next drain's time, so a partition that was lost in a later drain
stopped all tasks for minutes or hours.

**Cause.** One limit served both for a slow drain and for a silent partition.

**Fix.** A drain that may take over 32 s asks all partitions a question every 8 s, and is called off 32 s after the last that all answered. Such a call-off doubles nothing.
A plain cap was rejected: a drain that really needs longer, as with slow merges, would never end.

**Cost.** One trip through the tree every 8 s, from an upgrade's fifth drain on.

**Test.** `FreeRunningTest.aSlowDrainGetsEverMoreTimeButASilentPartitionDoesNot`.

**What remains.** If partition 0 is the one that is lost, tasks wait for it. The others cannot go back by themselves, since their reports may already have let it switch. [That bug is open](drain-loses-partition-zero.md).
