# After an outage, an overdue `after` timer passed an earlier `at` timer

- **Found by** the model that fixed [the order of instants](overdue-instants-fire-by-arrival.md).
- **How it showed.** A paused rule held up a run while both timers came due. After a restart the later one fired first.
- **Cause.** A new leader did not know how the partition's clock had stood to the wall clock, so it dated every overdue instant at its own start.
- **Fix.** `WallClock` keeps its last 64 settings, and judges an instant by the one under which it passed. From level 6 on they are stored. No setting makes an instant due before its own time, so a finished run gains no timers.
- **Considered.** Sorting by the new leader's offset needs no storage. But the partition's clock stands still in an outage, so instants would then pass earlier delays.
- **Cost.** Up to 64 small rows in a partition that has met an instant.
- **Open.** Until `cluster finalize`, the order is as before.
- **Test.** `InstantsTest.overdueTimersOfBothKindsKeepTheirOrderThroughOutages`.
