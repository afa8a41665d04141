# A rollback from tiers parks tasks of a program that never fails

**Open.** A fix was tried and undone.

**Found** by [the simulator](../gaining-tiers.md#in-random-storms), which excuses it, and again by an outside test of the clients, by a model.

**It shows** when a space that has gained tiers is rolled back while a run is open. A task of the first program emits to an earlier tier and is parked, until a retry finishes it.

**Cause.** A revision takes effect in mid-run. A run that began apart cannot become joint, since the earlier tiers have ended it.

**Tried.** 59431f73 retried such a task by itself in a later, joint run. The task then [silently lost its place at its key](carried-task-loses-its-place.md),
which is worse than parking that the operator sees. Entering the program only after the open runs was rejected: a rollback would no longer end a run that a faulty program never ends.

**Test.** `tools/known-issues/rollback-from-tiers.py`, an expected failure.
