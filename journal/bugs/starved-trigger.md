# An enabled transfer never fired while its account was hot

**Found** by an outside test of the engine, by a model.

**It showed** with a transfer too large for its account, a stream of payments into that, and a small transfer to a third partition. The small one had
not fired after 30 s and 19 million other tasks.

**Cause.** Each payment woke the large transfer, which rightly has its [place](../order-at-a-key.md) again until it has been tried. Its round lacked the small one's partition, and
the small one's lacked its. So whenever the small one's turn came, the large one was ahead again.

**Fix.** A task that has had to step back twice without being tried is *starving*. An older one that then turns out to be blocked does not sleep, but is tried
once more, in a round that takes its whole lane along. Each further older task that interferes joins them the same way, so it ends.

**What failed.**

- Letting the starving task join the older one's *next* round, on paper: that round may start while the younger is away in its own.
- Counting only rounds that were sent back. In the simulator the younger task never reached a round: the older woke between its being readied and its being run.
- Marking the lane and not the task. The older ones marked it again for each other, which would have gone on for ever.

**Cost.** One more round for the blocked tasks ahead of a starving one. Tasks that never block pay nothing. Not measured.

**Test.** `StarvingTest.aTaskPassesOlderOnesThatNeedOtherPartitions`, also for a younger task without inputs.
