# A first load exited with 0 and left tasks parked

**Found by** an outside test of Meridian, by a model.

**How it showed.** Once, on a very busy machine: every lookup got 503 after a plain load. Why the task failed is not known; its limit on time is the likeliest cause.

**Cause.** The load never looked at the count of parked tasks.

**Fix.** Before it writes the catalog it retries them, three times at most, and otherwise fails.

**Cost.** One fresh version.

**Test.** `RivalLoadersTest.aFirstLoadDoesNotEndWithTasksParked`.
