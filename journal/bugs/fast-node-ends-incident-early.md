# A node whose clock is fast ended incidents and speeds early

**Found by** an outside test on real processes, by a model.

**Cause.** An end is a rule with `at`, which waited for the leader's wall clock alone.

**Fix.** A node that has such rules asks its partners for their time every 5 s, and the control group's nodes too if it has fewer than two. `AgreedClock` carries the answers forward on the monotonic clock.
If the node's own clock is over 250 ms ahead of the middle one, timers follow that one. So a step of one clock fires nothing, and after a start its clock does not count until another node has answered.

**Cost.** One small call to each partner every 5 s, and at each beat while the node's clock is ahead. If only two clocks are known the slower counts, so a slow one can then make timers late.

**On the way.**

- A leader that had heard nobody yet set its partition's wall clock back, and overdue instants lost their order. It now keeps the stored setting.
- `InstantsTest.overdueTimersOfBothKinds…` still failed, and a first attempt was given up. The cause was older. The simulator's two clocks drift apart, which made a new setting twice a second and pushed the needed ones out of the 64 that are kept. `WallClock` now merges close settings first.
- A model that checked the fix found that one slow clock beside a dead node held up every timer. A silent partner's last reading now stays (`aDeadNodesClockStillOutvotesASlowOne`). A node that has restarted has none, which is open.
  So is its second find: `AgreedClock` trusts whoever has answered, so two fast nodes of five that start first agree with each other.
- Waiting for an `after` timer as well would delay the ends at each outage and each restore, which `at` was made to prevent.

**Tests.** `InstantsTest.oneFastClockBringsNoInstantForward` and `instantsComeWithoutTheControlGroup`, and `WallClockTest`.

**Open: a lone node cannot be mended.** One that restarts with its clock ten minutes ahead has the same disk and reads the same time as one that was down for ten minutes. The second must end the incident, whose `ends_at` has passed.
The same holds if most clocks are fast. Nodes of 0.5.0 do not know the question, so the fix begins with `cluster finalize`. `tools/known-issues/fast-node-ends-incident-early.py` shows the lone node.
