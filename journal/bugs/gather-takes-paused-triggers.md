# Another rule gathered a paused rule's triggers

**Found** by a new tester of the fix, a model.

**Symptom.** With `alarm` paused, a timer's `gather` took all urgent events, and none of 20 alarms fired.

**Cause.** Only a task's own trigger was kept for a paused rule, and not the tuples that it takes.

**Fix.** A task that would take a tuple which a paused rule without a timer accepts waits, as if its guard had said no. That alone failed: at the resume the overdue timer had the older trigger, and went first. So such timers now go behind the stored triggers. That missed a change of leader at that instant, and a paused rule with a timer, which a model that checked the manual found. [One rule now covers all three](../a-pause-only-delays.md#tuples-among-a-rivals-inputs). It costs a task that takes tuples one more comparison.

**Test.** `PausesOnlyDelayTest.noOtherRuleTakesOrGathersAPausedRulesTriggers`.
