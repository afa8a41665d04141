# After a forced removal, the surviving voter did not ask the newer nodes

- **Found by** a third outside test of the operator's tools, by a model.
- **How it showed.** A control voter died soon after three nodes had joined, and the other two voters were later removed. A space that the newer nodes knew was gone, and the next space had its id and rows.
- **Cause.** The survivor asked only the members of its own map for a later one, and that map lacked the newer nodes.
- **Fix.** The command names the nodes that have answered it, and the survivor asks those too, as well as any unlisted node that has called it with a later map. It then takes [a leap past the lost map](../a-leap-past-the-lost-map.md).
- **Considered.** Saving the map at each join. That misses the nodes that join while the voter is down.
- **Cost.** One more field in the command's request.
- **Test.** `AcceptedLossTest.theSurvivingVoterTakesTheMapOfNodesThatItsOwnLacks`.
