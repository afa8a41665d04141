# In an outage, a regional service that is behind stops routes between regions

**Mended while a replica of each partition runs, or after a short pause.** **Found by** an outside test of the clients, by a model.

**How it shows.** One of two regional services is paused for 15 runs, and the cluster stops before it catches up. For the 100 s that were watched,
`stale=ok` routes between the regions got 429, 503 or no answer in 10 s, at both services.

**What is mended.** Such a lookup now [fetches the other region's rows](long-route-always-429.md) from any replica that still runs and has its run, and otherwise [gets 503 after its `wait_ms`](stale-lookup-waits.md).

**Cause, by reading.** A route's parts must all come from one run. The healthy service passes the silent one over, and `Agreement.review` lets go of their last common run
half a second later. The late one can catch up only from the cluster.

**The fix.** The late service lacked only the announcement of the run that the others had. They now tell it (`Mirror.hearOf`), and it goes there by the pushes that wait in its sockets, and from its [anchor](../catching-up.md) at any replica that is left.
It counts the parked tasks from those too. The first try still hung, since a mirror fetched again a packed row that had been pushed whole. The case above, which has one node, then passed once. It failed on a busier machine, probably since its pause then outlasted the 5 s for which leaders go on pushing. The tests are `MirrorRecoveryTest.inAnOutageItCatchesUpWithAnotherMirrorFromTheReplicaThatIsLeft` and `KeyRowsTest.aRowThatTakesNoPatchesNeedsNoFetchIfItIsPushedWhole`.

**After a quiet spell** a pause of 3 s was enough, since a leader counted the anchor's 5 s from when it was placed, though it had had no later version to move to.
They now count from when the next version closed. The test is `MirrorRecoveryTest.aQuietSpellDoesNotCountAsTimeAway`.

**Still open.** If no running replica has the run, and the service was away for over 5 s or must fetch a changed row, it cannot catch up. `tools/known-issues/lagging-region-refuses-stale.py` shows that.

**Designs for that, none built.**

| Design | What it lacks |
|---|---|
| Hold the last common run while a service is silent | Its memory has no bound, and a limit only moves the fault. The healthy service would also have to answer from an older run than it already has. |
| The late service catches up from its neighbours | They do not hold its region's rows. |
| Join parts from different runs | The route would be right for no run. |

**A second service for each region** narrows it. The others then ask the one that is not behind, and [keep the late one's run](../slow-and-new-services.md) through an outage if it is under a second late.

**Also seen,** once, with two of three nodes killed: the late service caught up, yet one of four lookups kept getting that 429. It was not traced.

**Why one of two promises must give.** Once the healthy service has answered at run *r* + 15, the late region's rows of that run exist only on the stopped nodes. So it can answer a route into that region
only by going back to run *r*, which may reopen a road that it has already shown as closed. Never passing a silent service over would avoid that, and let one paused service stop all freshness.
