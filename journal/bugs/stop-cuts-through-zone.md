# A leg from a stop cut through a destination-only road

- **Found by** an outside test of routing, by a model.
- **How it showed.** An open lane went on as a residents' road without a junction. A car that had stopped in the lane drove through, although open roads joined the leg's ends.
- **Cause.** `Driver`'s walk to the next junction ignored zones and reported no crossings.
- **Fix.** The walk pays for crossings as a search does, and either end of a zone is a place to turn round: [one walk through the stops](../one-walk-through-the-stops.md).
- **Cost.** See the design.
- **Test.** `RandomStopsTest.aRouteIsOneWalkThatTheTagsAllow` counts each leg's crossings by the tags.
