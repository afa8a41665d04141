# One journey with `walk_m=2000` ended a service

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** In a city of 28,800 stops, a service with 512 MB died of `OutOfMemoryError` on one request.
- **Cause.** `Links` kept an object for every pair of stops within the longest walk ever asked for. Nothing counted or evicted them.
- **Fix.** A walk is six bytes in two arrays. A stop's walks are a *spare* under [one bound](../one-account-for-a-service.md), as are a schedule's days and the squares of streets. `Berths` had the same fault at the load: it stored a rule between two stations once for each pair of platforms. It now stores it once. A request holds only the squares of its current walk, and a search reserves room for the berths that it may reach.
- **Test.** `TimetablesHeapTest.longWalksThatOutweighTheHeapAreWorkedOutAgain`, and its feed with 300 platforms in a station.
- **Cost.** What is evicted is worked out again. The tester's journey takes 8 s the first time, on a busy core.
