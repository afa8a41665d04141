# The line of a trip that went nowhere had one point

- **Found by** an outside test of routing, by a model.
- **How it showed.** `geometry=true` gave one position when both ends snapped to one node. GeoJSON needs two.
- **Cause.** The line had a point for each node of the path.
- **Fix.** The point is given twice, as on OSRM's API.
- **Cost.** None.
- **Test.** `OsrmTest.theLineOfATripThatGoesNowhereHasTwoPointsOnBothApis`.
