# A service that was shut out still says that it is ready

**Found by** a model's trial of an upgrade, on real processes. It is open.

**How it shows.** After `cluster finalize --shut-out-old-clients`, a regional service of 0.5.0 answers a fresh lookup with 503 and an update with 429. Over a minute later its `/ready` still gives 200,
and a service of 0.6.0 lists it as up in `/v1/regions`.

**Cause,** by reading. `/ready` asks only whether the service can answer from its cache, so that `stale=ok` lookups go on in an outage. Why it stays listed was not traced.

**Left.** No later release can change what a service of 0.5.0 answers. `Service.ready` of 0.6.0 asks the same question, so the next upgrade will probably show it too. The manual says to stop such services first.

**Expected to fail.** The script `shut-out-service-stays-ready`.
