# A route with a stop at a bollard drove through it

- **Found by** an outside test of routing, by a model.
- **How it showed.** A stop on the bollard's node gave 43 s, where the detour takes over 300 s.
- **Cause.** The passage for turning round at a node arrived at the bare node and left from it, so it joined any arm to any other.
- **Fix.** A car turns round by the arm that it came by, and takes other arms only as its copy allows: [one walk through the stops](../one-walk-through-the-stops.md).
- **Cost.** See the design.
- **Test.** `RandomStopsTest.aRouteIsOneWalkThatTheTagsAllow`.
