# A merged bag with a timer filled the heap and stopped

**Found by** an outside test of the engine, by a model.

**How it showed.** 14 million tuples were merged into 12, whose rule waited for an hour. The nodes called their memory full, and
taking tuples out freed nothing.

**Cause.** A rule that looks at its trigger gets a new task at each merge, and all of them waited. A rule with a later stage did
the same for the length of a run.

**Fix.** The sweep also drops tasks that no longer fit the merged tuple, and twins. See [Sweeping postponed
tasks](../sweeping-postponed-tasks.md).

**Cost.** As for [dead-timers](dead-timers.md), and the merged tuple is decoded for each look.

**Test.** `PostponedTest`, its two tests of a merged tuple that waits.
