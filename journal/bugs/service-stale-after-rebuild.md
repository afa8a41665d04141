# After a rebuild, Meridian routed over a road that it had just closed

- **Found by** an outside test of recovery in the field, by a model.
- **It showed** with a service left running while its cluster was replaced. It acknowledged a closure, kept the route over that road, and called itself ready.
- **Cause.** Its writes reached the new cluster, and [its mirror](mirror-stale-after-rebuild.md) stayed in the lost one.
- **Fix.** Traffic, lookups (also with `stale=ok`) and `/ready` get 503 until the service is restarted. [Every call names its cluster](../naming-the-cluster.md) has the design, what was rejected, and the cost.
- **Test.** `LostClusterTest`.
