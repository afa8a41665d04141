# A service that was shut out still says that it is ready

**Found by** a model's trial of an upgrade, on real processes.

**How it shows.** After `cluster finalize --shut-out-old-clients`, a regional service of 0.5.0 answers a fresh lookup with 503 and an update with 429. Over a minute later its `/ready` still gives 200,
and a service of 0.6.0 lists it as up in `/v1/regions`.

**Cause,** by reading. `/ready` asks only whether the service can answer from its cache, so that `stale=ok` lookups go on in an outage. Why it stays listed was not traced.

**Left.** No later release can change what a service of 0.5.0 answers. `Service.ready` of 0.6.0 asks the same question, so the next upgrade will probably show it too. The manual says to stop such services first.

**Expected to fail.** The script `shut-out-service-stays-ready`.

## In 0.7.0

The refusal looked to a client like a busy node, so a service took it for an outage. A node now bars a client of the last release, as it does one whose token is revoked, and 0.6.0 already understands that.
A service of this release that is barred lets go of its map, leaves its region and exits, with or without credentials.

A client of 0.5.0 is still only refused. Its cluster may be sound, with one node upgraded too early.

That alone left a service of 0.6.0 listed as up, since it goes on telling its peers of its last run. So at level 7 they greet it again with a version that it refuses.

`HostTest` checks the node's answer, and `PeerTest` the greeting.
