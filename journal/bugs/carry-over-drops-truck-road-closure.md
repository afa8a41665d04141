# `carry-over` dropped the traffic of roads that only trucks use

- **Who found it.** An outside tester of 0.7.0, a model.
- **How it showed.** It reported success, and the truck that was loaded afterwards drove through a closure.
- **Cause.** It read only the cells, and side roads had been added later.
- **Fix.** It copies side roads with their places, and those of incidents. The new space keeps them through releases until its profiles come.
- **Test.** `RoadsByPlaceTest.confirmedTrafficStaysWithItsRoad`.
