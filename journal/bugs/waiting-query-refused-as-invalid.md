# A query on a virtual thread was charged for waiting

**Found by** an outside test of the Java client, by a model.

**How it showed.** A node paused for 7 s. A query on a virtual thread was refused as `INVALID`, for 5 s of processor time.

**Cause.** A virtual thread has no clock of its own, so it was held to the wall clock.

**Fix.** The watchdog charges it only for the looks at which it is runnable, and for half a second at most between two looks.

**Cost.** On saturated cores, a virtual thread is still charged while it waits for one.

**Test.** `BudgetTest.aVirtualThreadIsNotChargedForWaiting`, which failed before the fix.

**On the way.** Having each wait report its length would need every future wait to remember that, and would not cover a paused process.
