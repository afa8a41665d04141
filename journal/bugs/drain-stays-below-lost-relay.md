# A drain never ended below a lost partition

**Found** by a tester of 0.7.0's fixes, a model, on real processes.

**It showed** in a free-running space of over 33 partitions. One of them lost its majority in the drain of a deploy, pause or resume, and up to 32 sound ones then ran no task until it was back.

**Cause.** Phases go down a fixed tree with 32 children. The coordinator calls a drain off after 4 s, but that word stopped at the lost parent, and a paused leader never asked.

**Fix.** Every message carries its sender's phase. So a leader that has been paused for 2.5 s, and whose parent is not the coordinator, asks the coordinator for a message, and again at that interval.
It also learns in this way of a new revision that its parent failed to pass on. A space in runs does not ask, since its run waits for the lost partition anyway. Cuts already end by themselves.

Mending the tree round a silent parent was the other option. It would have changed who counts whose reports, for no more than this gains.

**Cost.** Three small messages each 2.5 s for each such partition, in a long drain or hold. They are all of kinds that 0.7.0 reads.

**Test.** `DrainBelowLostParentTest`. The script that showed it passes.
