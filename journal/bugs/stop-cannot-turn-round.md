# A tour had no route where the car had to turn round at a stop

- **Found by** an outside test of routing, by a model.
- **How it showed.** A stop lay before a junction with `only_straight_on`, and the road beyond was closed. Each leg had a route, but the tour got `NoRoute`.
- **Cause.** Only stops at nodes had a passage that turns round. Elsewhere the car was left to swing round at the next node, which the restriction banned.
- **Fix.** Every stop on a two-way road has such a passage: [one walk through the stops](../one-walk-through-the-stops.md).
- **Cost.** See the design.
- **Test.** `SmallMapsTest.aCarTurnsRoundAtAStopIfItCanNowhereElse`.
