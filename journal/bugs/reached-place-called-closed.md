# A reply called a place both reachable and closed

- **Found by** an outside test of routing, by a model.
- **How it showed.** A one-way street was closed and its other direction added. A route to it took 44 s, with `"closed":true`.
- **Cause.** `closed` was worked out from the edges that a position may snap to, while trips also use added segments, tunnels and ferries.
- **Fix.** Before it calls a point closed, `Snapper` asks whether any segment that serves the point is open. A car with a bearing also snaps to the added direction of a one-way road.
- **Cost.** A lookup of the opposite direction for each candidate segment, if a request fixes the direction.
- **Test.** `RandomPositionsTest.aPointIsClosedJustIfEveryRoadThatServesItIs`, now with added segments, and `SmallMapsTest.aCarInAContraflowSnapsToItsStreet`.
