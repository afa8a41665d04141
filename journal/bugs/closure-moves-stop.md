# A closure moved a tour's stop to another street

- **Found by** an outside test of [an earlier fix](stop-at-one-way-bollard-fails-tour.md), by a model. No release had the bug.
- **How it showed.** A tour started on a one-way road that enters the map, and stopped further along it. With a closure between the two, the stop moved 800 m, where `NoRoute` was right.
- **Cause.** A tour without a route moves the stops at which trips may both end and begin, but which no car can pass. `RouteQuery` checked only that trips may begin there.
- **Fix.** It checks both. Neither depends on closures.
- **Cost.** Up to two further snaps for each stop of a tour without a route.
- **Test.** `ToursTest.aStopThatAClosureCutsOffDoesNotMoveToAnotherStreet`.
