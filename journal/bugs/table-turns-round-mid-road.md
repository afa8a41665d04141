# A table with bearings gave times that no route had

- **Found by** an outside test of routing, by a model.
- **How it showed.** With `approaches=curb` a cell said 17.4 s, and the route between the same coordinates 339.1 s.
- **Cause.** Only routes went through `Driver`, which kept a car from swinging round in mid-road.
- **Fix.** Routes and tables get their ends from `Trips`: [one walk through the stops](../one-walk-through-the-stops.md).
- **Cost.** See the design.
- **Test.** `RandomStopsTest.aCellIsItsPairsRoute`, for times and distances.
