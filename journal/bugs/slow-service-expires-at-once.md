# A slow clock at a service ended incidents and speeds at once

- **Found by** an outside test on real processes, by a model.
- **How it showed.** At a service that was ten minutes slow, a closure with a ttl of 300 s got 200, and was gone 8 s later.
- **Cause.** The service turned the ttl into an instant by its own clock, and a node waited for that by another.
- **Fix.** `ClusterClock` asks the control group's nodes for their time every 5 s, and follows the middle one. Taking the latest would never be early, but one node with a wrong year would then make every closure last. Counting the ttl in the rules would change what every cell stores.
- **Cost.** A new request, `GetWallClock`. Nodes of 0.5.0 refuse it, and the service then uses its own clock.
- **Test.** `SlowClockTest`, with a real service under `faketime`.
- **Open.** A node whose clock is ahead of its peers' still ends early what it leads.
