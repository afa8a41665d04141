# Directions said nothing where a route left a bending main road

- **Found by** an outside test of routing, by a model.
- **How it showed.** A primary road bent 58° right, and the route took an unnamed lane 37° to the left, without a step.
- **Cause.** The road that went on was a rival only up to 50°, and a new name was announced only if there was one.
- **Fix.** Leaving a road that goes on, by its name or its class, is a `turn` at any angle. See [the design](../directions-that-can-be-followed.md).
- **Cost.** Some `new name` steps are now turns.
- **Test.** `RandomJunctionsTest.atAJunctionTheStepsLeadToTheRoutesRoad`.
