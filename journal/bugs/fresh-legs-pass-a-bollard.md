# With `continue_straight=false`, two legs passed a bollard or made a banned turn

- **Found by** reading the fix for stops, by a model.
- **How it showed.** A stop snapped to a bollard, to the via node of a restriction, or to its via way. Each leg was legal, but the second left by a road that the first leg's car may not take.
- **Cause.** With that option each leg was a trip of its own, so that it would equal a table's cell.
- **Fix.** The option now only lets the car turn round at a stop. The route is one legal walk, as it is by default.
- **Cost.** Where the fastest legs do not join into a legal walk, a leg takes longer than its cell. Both cannot hold: with stops on either side of a bollard and one at it, the two fastest legs pass it.
  Such a route also takes as many searches as one without the option.
- **Tests.** `OsrmTest.optionsDecideHowTheCarMeetsEachStop`, and `SmallMapsTest.aCarLeavesABollardOnTheSideFromWhichItCame`.
  `RandomStopsTest.withoutObstaclesACarThatMayTurnRoundDrivesTheFastestLegs` checks that other legs keep their times.
