# The blocking client's exceptions lost their goal and their pause

**Found** by an outside tester of 0.7.0, a model. **Kind:** broken promise. `goal()` was always empty and `retryAfter()` always zero, so `Space.write` also tried again without a pause.

**Cause.** A blocking call throws a copy of the exception, so that its stack trace shows the caller. The copy was made by hand, before those fields existed.

**Fix.** `BlackboardException.copy` lies beside the fields, and mirrors use it too.

**Test.** `KeptGoalsTest.aBlockingCallsRefusalKeepsItsGoalAndItsPause`.

**Cost.** None.
