# In a space with long runs, a slowly read take was always broken off

- **Found by** an outside test of [an earlier fix](slow-reader-holds-snapshots.md), by a model. No release had it.
- **It showed** with runs of 12 s and a row of 6 MB, read at 400 kB/s. Every reply ended four bytes short, whatever `wait_ms` was. Nothing was lost.
- **Cause.** Taking again what was set down waits for a run like any take, but had only the node's 8 s. With more, the node would have counted its own wait as the client's stall.
- **Fix.** The second take has the first one's wait and timeout. A connection with nothing unsent is not stalled. Since the wait can now be long, a hang-up ends it at once, and frees the earmarks.
- **Weighed.** The second take could skip the wait for a fresh run, but would then miss a write that was acknowledged while the reply was being read.
- **Cost.** Such a reply's last bytes can be two runs late, and its tuples stay earmarked meanwhile.
- **Tests.** `TakesInLongRunsTest.whatIsSetDown…` and `DeliveryTest.theWaitForTheLastWord…`.
