# With a task parked, the list of traffic omitted a closure

**Found by** an outside test of Meridian, by a model.

**How it showed.** Routes got 503, but `GET /v1/traffic` gave 200 without an acknowledged closure.

**Cause.** Only routes, tables and reach sets looked at the count of parked tasks.

**Fix.** The lists of traffic, roads and origins do too. The check is not where a view is taken, because writes, the status and the release that
mends the index must go on.

**Cost.** Those lists are unavailable while a task is parked. That of origins waits for one more fresh version.

**Test.** `ReleaseTest.aRetriedChangeUndoesNoNewerOneAndAReleaseMendsWhatStillFails`, which parks a task by removing its cliques.
