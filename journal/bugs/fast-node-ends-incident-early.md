# A node whose clock is fast ends incidents and speeds early

**Open.** **Found by** an outside test on real processes, by a model. `tools/known-issues/fast-node-ends-incident-early.py` shows it.

**Cause.** An end is a rule with `at`, which waits for the leader's wall clock.

**A lone node cannot be mended.** One that restarts with its clock ten minutes ahead has the same disk and reads the same time as one that was down for ten minutes. The second must end the incident, whose `ends_at` has passed.

**One fast node of several could be.**

| Design | What it costs |
|---|---|
| Wait for an `after` timer as well | Each outage and each restore delays the ends, which `at` was made to prevent. |
| A leader fires `at` by the middle clock of its replicas | Wall clocks in the messages between nodes, so a new level. |

**An attempt at the second** passed the simulator's storms. It then met the stored settings of the wall clock that keep overdue timers in order, and `InstantsTest.overdueTimersOfBothKinds…` failed. Letting a leader that has heard nobody keep the stored setting did not help. The cause was not found, and the attempt was not kept.
