# A stop on a via way undid its restriction

- **Found by** a reading of the design, and listed as a known issue. An outside test by a model then showed it on real processes.
- **How it showed.** With a stop on the link between two carriageways, the route made the U-turn that is banned there.
- **Cause.** A passage kept a point and a direction, but not the copy at which the car had arrived.
- **Fix.** The search keeps the best way to each copy at a stop: [one walk through the stops](../one-walk-through-the-stops.md).
- **Cost.** See the design.
- **Test.** `RandomStopsTest.aRouteIsOneWalkThatTheTagsAllow`, and `aBanOnTurningRoundHoldsAfterAStop`.
