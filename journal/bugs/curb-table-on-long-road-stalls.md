# A table of kerbside places along one road stalled

- **Found by** an outside test of the clients, by a model.
- **How it showed.** 500 places with `approaches=curb`, on a road of 500 nodes without a junction, took many times as long as without that option.
- **Cause.** [Ends with a direction](../one-walk-through-the-stops.md) that share a stretch of road are joined by driving it. Each cell drove it anew, and built a path that no table needs.
- **Fix.** `DirectRoutes` drives once for each row, and each cell reads its own place in that drive.
- **Cost.** None.
- **Test.** `SmallMapsTest.aRowOfKerbsidePlacesDrivesTheirRoadOnce` counts the reads. `RandomStopsTest.aCellIsItsPairsRoute` holds the answers.
