# A route with a bearing took a banned turn

- **Found by** an outside test of routing, by a model.
- **How it showed.** A car that started with a bearing, or left a stop, drove all of a `no_left_turn` whose via way began at a node that is no junction.
- **Cause.** `Driver` walked to the next junction by node ids, and searched anew from the last segment. That search had forgotten the from way.
- **Fix.** The walk goes over the index's copies, and the search starts at the copy that it reaches: [one walk through the stops](../one-walk-through-the-stops.md).
- **Cost.** See the design.
- **Test.** `RandomStopsTest.aRouteIsOneWalkThatTheTagsAllow`.
