# The leg from a place to itself took minutes

- **Found by** an outside test of routing, by a model.
- **How it showed.** A route named its start twice, on a one-way road out of the map. The first leg took 218 s.
- **Cause.** The start moved to the nearest road that leads out, and its repeat to the nearest that leads both in and out.
- **Fix.** Stops that repeat the start or the finish take its point.
- **Cost.** None.
- **Test.** `OsrmTest.aRepeatedFinishMovesOffItsScrapOnce`.
