# Threads that had ended kept their writes in memory

- **Found by** a script that pushed a service to [the manual's limits](../one-account-for-a-service.md#pushing-the-limits).
- **How it showed.** Each real-time message of 2.5 MB left 24 MB on the heap, and a service with 512 MB died within twenty. A heap dump led from the messages to `Watchdog.THREADS`.
- **Cause.** The watchdog lists every thread that has run a program's code, as a key function is, and dropped the ended ones only at each 256th. A virtual thread holds its task even after it has ended. Any client that wrote from short virtual threads so kept up to 256 writes.
- **Fix.** The list holds its threads weakly, and is swept once for every sixteenth of its length in new threads.
- **What failed.** Weak references alone. ZGC, which a service uses, clears them only in an old collection, so every young one marked and moved all those writes again. With 48 messages of 40,000 calls, a heap of 1 GB filled until allocation stalled, and the service took 270 ms of CPU for each against 0.7.0's 110.
  Sweeping at the watchdog's tick changed nothing for that service, which loads no program and so has no watchdog.
- **Tests.** `BudgetTest.aVirtualThreadThatHasEndedHoldsNothing` and `threadsThatHaveEndedAreSoonForgotten`.
- **Cost.** None that a task can notice.
