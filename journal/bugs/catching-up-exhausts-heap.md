# A service that had been paused died as it caught up with the reports

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** After 20 s, in which a feed sent eight datasets of 7.5 MB, a service with 512 MB died of `OutOfMemoryError`.
- **Cause.** `TransitMirror` decoded all the news that it lacked before it applied any. Its only limit was a count.
- **Fix.** It fetches as many as would fit in half of the free room at their worst, which it works out from the tally of entities. If not even one would, it reads the reports, a 256th at a time. The builder lets go of replaced reports between messages. Reports that came through a larger service and do not fit give 503 until they have gone.
- **Also.** A full service refused deletions and smaller datasets, the very messages that would have made room. It now weighs each message, and takes any that fits or that frees as much as it brings. A posted message was charged at most 40 MiB, and is now charged 16 times its body.
- **Tests.** `TimetablesHeapTest.aServiceCatchesUpWithMessagesThatTogetherOutweighItsHeap`, and `TimetablesRoomTest`.
- **Cost.** On a small heap, a large message makes a service read all reports again.
