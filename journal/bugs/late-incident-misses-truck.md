# An incident just before the car's switch missed the truck

- **Who found it.** The author of an earlier fix, by reading.
- **How it showed.** The test put an incident as the loader began to switch to a renumbered map. The truck, still on the old map, did not list it until the loader had settled, which a dead loader never does.
- **Cause.** Only the loader writes `FormerEdges`, before the switch and after it.
- **Fix.** While a switch is unsettled, a copier also looks each incident's edges up in the car's old map, which is kept until then.
- **Test.** `RoadsByPlaceTest.aLateIncidentReachesATruckOnTheOldMapBeforeTheLoaderSettles`. The random releases now check the truck at the switch too.
- **Cost.** Those lookups, in each copy during that time.
