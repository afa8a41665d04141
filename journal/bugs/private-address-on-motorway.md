# A house on a private drive was reached by stopping on the motorway behind it

- **Found by** an outside trial of navigation and dispatch, by a model.
- **Cause.** The loader dropped private roads and shut private gates, and any road above ground was a place to stop.
- **Fix.** Private roads are zones within zones (`ZoneStates`). `PrivateGates` opens a gate unless public roads lead round it. A place beside a motorway takes another road within 1 km, which also covers tracks, locked gates and maps that are stored already.
- **Options.** As plain zones, private roads would be shortcuts out of any car park that they touch. A private gate as a zone's node would let through any car that starts just before it.
- **Cost.** Leipzig has 7% more nodes, and each private one has three copies. [Turning round](../turning-round.md#cost) has the figures for both changes together.
- **Test.** `PrivateRoadsTest`, and `scripts/check-routes.py` on real maps.
