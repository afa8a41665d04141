# A write outlasted its timeout thirtyfold

- **Found by** an outside test of the clients, by a model.
- **It showed** with two writers on one connection and a partition without its majority. `within(1 s)` took 30 s, and an HTTP write 15 s in place of 8.
- **Cause.** A waiting write's time was looked at only when the request before it ended, and a shared request had the time of its youngest write.
- **Fix.** Each lane has one alarm, which refuses the unsent writes whose time is up. Writes share a request only if their times end within 100 ms, so a sent one needs no timer and keeps its place. While a lane moves, the times of all who wait start again, so they still share. It adds a clock reading to each write, which was not measured.
- **Test.** `WriteTimeoutsTest.aWriteEndsInItsOwnTimeWhateverElseWaitsForItsPartition`, and `aWriteThatRanOutWhileItWaitedIsNeverSent`.
