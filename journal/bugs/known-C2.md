# A service with a small heap died under lookups

**Found** before this round, and shown by an outside test under stress, by a model.

**How it showed.** A heap of 96 MB with a cache of 35 ran out after some seconds of the main job.

**Cause.** It had been put down to the collector, but 83 MB were live: 35 of cache, 13 of old runs, 11 of kept climbs, and what any service holds.

**What failed first.** With climbs bounded and the cache cut to 21 MB it still died. 33 MB were then rows that slow lookups had fetched for their old
runs. A mirror hung those on the old view, and counted them nowhere.

**Fix.** `LateRows` bounds them at a sixth of the cache, in a mirror that releases its views. A cache gets at most three fifths of the heap beyond 64 MiB.
The same load then had at most 61 MB live. See [pricing in bytes](../pricing-in-bytes.md).

**Cost.** A heap under 192 MB, or 768 MB with `--region`, has a smaller cache by default. A reader of an old run may fetch a row twice.

**Test.** `PushedChangesTest.whatOldViewsFetchTakesASixthOfTheCacheAtMost`, and `SmallServiceTest.aCacheLeavesRoomForOldRunsAndTheCollector`.

## Again, on a busy machine

**How it showed.** The same script failed in a full run. With the service and its node on one core it failed at once.

**Cause.** The dump had 66 MB live, and 1,408 lookups that waited for rows, most of them for callers who had hung up. Their half-done searches held about 18 KB each.
Only lookups with `stale=ok` counted towards the bound on those, and at 8 KB. Besides, `Door` sent a slow worker the same errands at every beat: 6,676 were queued,
and held 1,400 closed connections.

**Fix.** Every search that may wait is charged 32 KB while it runs, and a waiting request 4 KB. A connection has at most one errand of each kind queued.

**Cost.** With 96 MB, the 386th lookup that waits for rows gets 429; with 6 GB, about the 24,000th. Half as many requests may wait for a run.

**Test.** `AdmissionTest.searchesThatWaitForRowsAreBoundedHoweverTheyCameByTheirRun`. The errands after a pause have [since gone](../callers-that-have-left.md), with their test.
