# An `await` finished while a trigger was away

**Found** by a test of the core on real processes, by a model.

**It showed** with no fault. An `await` waited for a paused rule's trigger, a take refused that, and the `await` said "finished", 10 times of 10.
With no pause, 34 of 60 finished while an order's stock was away.

**Cause.** Only [handovers](../handing-over.md) older than the question kept a partition from being quiet, and one question stands for a whole wait.

**Fix.** A handover stores its type. A younger one counts too if that type triggers a rule, or is an input while any task waits on the partition's keys.
Takers of plain results still cannot put the answer off. The leader also notes the question or pause in every batch, so that a second pause is not taken for the first.

**Cost.** An `await` needs a moment in which no such take is under way at a partition.

**Tests.** `TuplesAwayTest.anAwaitDoesNotFinishWhileAPausedRulesTriggerIsAway` and `anAwaitDoesNotFinishWhileATasksInputIsAway`. The second pause has [one of its own](../narrower-excuses.md#other-tests).
