# A watch ended far short of its 48 MiB

**Found by** a model that read [the manual's caveats](../caveats.md) against the code.

**How it showed.** On a node of 500 MB with room to spare, a watch fell 20 MB behind for a moment, and its next poll got 404.

**Cause.** One limit, a 32nd of the heap, bounded both a partition's unread events and those of one log entry. Only the entry needs it.

**Fix.** Unread events are bounded by 48 MiB and the readers' room. The 32nd applies to what one batch adds, and ends the watches that it adds most to.

**Cost.** On a small heap one partition's events may fill three quarters of the readers' room, as those of several always could. One task whose events alone pass a 32nd of the heap still ends a watch:
its entry is copied several times before it is charged, on every worker at once.

**Test.** `LaggingWatchesTest`, whose watches that must go on ended without the fix.

**On the way.** Bounding a batch by the growth of all events would not do: a lagging watch that ends leaves its room to that batch's entry.
