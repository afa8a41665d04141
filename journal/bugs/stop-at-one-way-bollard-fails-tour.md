# A stop at a bollard on a one-way street failed its whole tour

- **Found by** an outside test of the clients, by a model.
- **How it showed.** A round trip got `NoRoute`, although the table had both of its legs, and stops just before and after the bollard worked.
- **Cause.** Since [routes keep a car's state at a stop](../one-walk-through-the-stops.md), no car passes that node. But trips may both end and begin there, so it did not count as a scrap.
- **Fix.** If a tour has no route, its stops move to roads that lead both there and on, and it is searched again. A closure moves no stop.
- **Cost.** A further snap for each stop of a tour without a route.
- **Test.** `OsrmTest.aStopAtABollardOnAOneWayStreetMovesToARoadThatCanBePassed`.
