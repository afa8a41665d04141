# If partition 0 is lost during a drain, all tasks wait for it

**Open.** The wait now names its cause.

**Found** by reading, by the author of [the call-off](call-offs-double.md), and then shown on five real nodes.

**It shows** when partition 0 of a free-running space loses its majority between the pause for a new revision and the switch. No task starts anywhere until it is back. Writes go on, and nothing is lost.
`explain` said of such a task that it was about to run.

**Cause.** The switch is a two-phase commit, and partition 0's log holds its decision.

**Why the others cannot decide.** Take a partition that has reported itself quiet and then hears nothing. In one history partition 0 has logged the switch, runs the new rules and tells clients so, behind a split of the network.
In another it has called the drain off, and runs the old ones. The partition sees the same in both, and must not run a task of the old revision in the first, nor of the new in the second. Asking the other
partitions helps only if one has heard the decision, or has not yet reported.

**What could be done.** The decision could lie elsewhere, but whoever holds it can be lost, and the same argument then applies. With the control group, its loss would stop tasks that today go on without it.
A vote of all partitions would outlast the loss of any minority of them, and so of partition 0 alone. That is a second consensus protocol on top of the first, and every deploy's hold would have to use it too. It was not tried.

**What was done.** During a pause, `explain` and a partition's figures say that it waits for partition 0 to end it, and point to `cluster status`.

**Test.** `UnfinishedUpgradesTest.aTaskThatWaitsForALostPartitionZeroSaysSo`, and `tools/known-issues/drain-loses-partition-zero.py`, an expected failure.
