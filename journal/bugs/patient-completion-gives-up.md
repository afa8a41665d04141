# A late completion gives up before its timeout

**Found** by the simulator's campaign for the release, in seeds 70,004,004 and 70,016,282. It was not tried on real processes.

**It shows** when a lease that has run out is completed after a deploy, while the control group is down. The call ends as `Unknown` within seconds, though it may wait nine minutes. Nothing is lost.

**Cause,** by reading. It loads the earlier programs, to tell if it is a repeat. `JarSearch` asks the control group with the client's default timeout, and not the call's.

**The attempt.** The first guess was that it shared a less patient call's request for the history. Repeating that request changed neither seed, and was undone.

**Fix.** Calls share the fetches of the list and of each jar, so no fetch can have every caller's timeout. `PastPrograms` now repeats a fetch that was unavailable until the call's own time is up, and stops waiting then.

**Test.** `KeysWithoutHomeTest.aLateCompletionWaitsForTheEarlierPrograms...`, which needs no lucky seed.
