# Consumed tuples' timers filled the heap

**Found by** an outside test of the engine, by a model.

**How it showed.** Twelve jobs hopped through a bag with `expireAfter(7 days)`. After 7.5 million tasks two of three nodes ran out
of memory, while the space held 12 tuples.

**Cause.** Each arrival put a task among the timers, and it left only when it was due.

**Fix.** Tasks whose triggers are gone are swept out as new ones come. See [Sweeping postponed
tasks](../sweeping-postponed-tasks.md).

**Cost.** Up to four looks in the store for each postponed task, once a partition has 2,048 of them. Not measured.

**Test.** `PostponedTest.theTimersOfConsumedTuplesGoAndTheOthersStillFire`.
