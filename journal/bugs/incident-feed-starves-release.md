# A feed of incidents made a release fail, even of the same file

- **Found by** a model's check of [the change that carries incidents](../a-release-carries-what-was-said.md). No release had the bug.
- **How it showed.** With about 55 new incidents a second on roads that leave junctions with turn restrictions, `load --replace` gave up after 100 orders to switch.
- **Cause.** Such a road is several edges, which all give the same forwarded row. `Forwarding` took "sent already" for "cannot be forwarded", so each of those incidents put the switch off.
- **Fix.** A row that was sent already reports the cell that got it.
- **Cost.** None.
- **Test.** `FeedsFixtureTest.anIncidentAtATurnRestrictionDoesNotPutASwitchOff`.
- **The rest of its kind.** As busy a feed on edges that the new map really drops still made the release fail. Since cells [ask for the names that they lack](../asking-for-a-name.md), no incident puts a switch off, which `RandomReleasesTest` asserts.
