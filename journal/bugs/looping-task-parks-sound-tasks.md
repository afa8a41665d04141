# After one task had looped, sound ones were parked as too long

**Found** by a new tester of 0.7.0, a model.

**Symptom.** Six tasks of 0.7 s in a row were parked with "more than 5 s", the last half a minute after another rule's loop was stopped.

**Cause.** Stopping a task switches its program's checks on for ten seconds, which slows a tight loop 35 times. That had been taken for a passing cost. But the slowed time counted against the limit, and each task that was parked so renewed the ten seconds.

**Fix.** The checks go off as soon as a task has run for 0.2 s while none is being stopped. Tasks that loop one after another then cost two recompilations each, beside their 5 s. Not counting slowed time was rejected, since nothing says how much slower a given loop is.

**Test.** `BudgetTest.aCompiledLoopIsStoppedByProcessorTimeAndTheNextTaskRuns`.
