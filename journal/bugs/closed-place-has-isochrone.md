# A place on a closed road had an isochrone

- **Found by** an outside test of routing, by a model.
- **How it showed.** A position that snapped to a node between two closed segments got `"closed":true` and 200 m of land.
- **Cause.** The centre was always drawn at cost 0, and the margin spread that square.
- **Fix.** A node covers ground only by its open roads. That also empties the area of a vertex in a tunnel.
- **Cost.** None.
- **Test.** `SmallMapsTest.aNodeWhoseRoadsAreClosedOrUndergroundCoversNoGround`.
