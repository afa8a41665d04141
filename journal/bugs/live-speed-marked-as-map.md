# A live speed that equalled the map's was marked as the map's

- **Found by** an outside test of routing, by a model.
- **How it showed.** `datasources` was 0 after a feed reported 25 km/h on a residential street.
- **Cause.** Live was inferred from the weight differing from the loaded one.
- **Fix.** It comes from `EdgeState.hasLiveWeight`, as the list of traffic does.
- **Cost.** None.
- **Test.** `OsrmTest.aLiveSpeedIsMarkedAlthoughItEqualsTheMaps`.
