# Two nodes at one spot were announced as two U-turns

- **Found by** an outside test of routing, by a model.
- **How it showed.** A straight road ran south through two nodes 3 cm apart.
- **Cause.** A segment of no length had the bearing 0.
- **Fix.** Nodes within half a metre are one junction, and no bearing snaps to the segment between them. See [the design](../directions-that-can-be-followed.md).
- **Cost.** Steps look up the far node of each side road.
- **Test.** `RandomJunctionsTest.atAJunctionTheStepsLeadToTheRoutesRoad` draws each junction with and without a twin.
