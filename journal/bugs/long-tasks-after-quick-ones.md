# A batch ran up to 64 long tasks without reading the clock

**Found** as a lead from reading the code, by a model.

**It showed** in a test of one partition: after 200 quick tasks, tasks of 3 s each made one batch of 165 s, in which the partition answers nothing.

**Cause.** Reading the clock costs a fifth of a tiny task, so after quick ones `Batch` read it only every 64 steps.

**Fix.** The thread that watches programs already wakes every 25 ms. It now counts its ticks, and a batch also reads the clock when that count has changed.

**Cost.** One read of a shared number for each task. Speed was not measured.

**Test.** `LongTasksTest.aBatchEndsWithTheFirstLongTaskThoughManyQuickOnesCameBefore`, and `BudgetTest.thePulseBeatsOnceAProgramIsLoaded`.
