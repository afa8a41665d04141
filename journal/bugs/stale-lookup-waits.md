# In an outage, a stale lookup ignored its `wait_ms`

- **Found by** an outside test of Meridian's feeds, by a model.
- **How it showed.** The only live replica had missed an origin, and a `stale=ok` route from it got no reply in 10 s, with `wait_ms=1000`.
- **Cause.** An origin was cached only at a start, a release or its first lookup. `wait_ms` bounded the wait for a run, but not for a tuple.
- **Fix.** A request's view of the mirror refuses each fetch after `wait_ms`, for every kind of lookup. The service that takes an origin also follows its key from then on. Other services cannot answer without the tuple, and say so.
- **Cost.** Two small objects for each lookup. By default a fetch is given up after 15 s.
- **Test.** `LostClusterTest.inAnOutageANewOriginIsServedFromTheCacheOrRefusedAfterTheRequestsOwnWait`.
- **On the way.** A deadline for the whole request would refuse large tables that wait for nothing. With no floor, `wait_ms=0` would refuse every miss on a cluster that works.
