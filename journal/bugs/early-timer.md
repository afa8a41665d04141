# A long task made the timer that it set fire early

**Found** by an outside test of the engine, by a model.

**It showed** with a task that computed for 2 s and emitted an offer that lapses after 1.5 s. It lapsed after 60 to 90 ms.

**Cause.** A partition reads its clock once for each batch, and stamped arrivals with that.

**Fix.** An arrival is stamped with the running clock, `Context.nowMillis`. So is the entry, so that a successor does not lose the batch's
time, and the sleep after a batch counts from its end.

**Not taken.** Moving the batch's own clock on: a timer that came due in mid-batch would look like one that waits for a run, and nothing would wake the partition for it.

**Cost.** One reading of the clock for each timed tuple, and up to three for each batch. Not measured.

**Test.** `LongTasksTest.aTimerCountsFromTheEndOfTheTaskThatSetIt`.
