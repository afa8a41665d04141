# A tour with stops in a zone got no answer

- **Found by** an outside test of [an earlier fix](slower-leg-in-zone.md), by a model. No release had the bug.
- **How it showed.** A tour made three stops in a destination-only zone that a car cannot leave and enter again. With 7 by 7 junctions there was no reply in 60 s, and a core stayed busy.
- **Cause.** `Itinerary` tries each way on while the car's route is slower than that of a car without a past. Here the latter had no route, and its time of -1 counted as faster at every node. So every path through the zone was tried.
- **Fix.** Ways on are tried only if that route exists and the car may not follow it. Only a restriction forbids that, so the search ends where the restriction does.
- **Cost.** None.
- **Test.** `ToursTest.aTourInAZoneWithoutAWayOutDoesNotTryEveryPath`.
