# A re-routed car turned round in the carriageway of a trunk road

- **Found by** an outside trial of navigation and dispatch, by a model.
- **How it showed.** 313 of 1,294 re-routes turned round on the spot, 198 of them on main roads, and the turn took no time.
- **Cause.** Every node with a third neighbour was a free turning place, for a car with a direction and for one that had passed a ban.
- **Fix.** `VicinitySearch` and `TurningPlaces` for the first, and `GuardedJunctions` for the second. See [the design](../turning-round.md).
- **What I missed.** The benchmark's own Dijkstra search took every edge within a node to be free, and so failed right answers until it learned this one.
- **Test.** `TurningRoundTest`; `ItineraryTest` and `RandomStopsTest` compare with searches that know the new rule.
