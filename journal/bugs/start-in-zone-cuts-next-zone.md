# A trip from a car park cut through the zone across the road

- **Found by** an outside test of routing, by a model.
- **How it showed.** The way out took 139 s through a residents' street, with no crossing reported. The way back kept to the main road, and took 514 s.
- **Cause.** `ZoneStates` ended a zone at a large network only for cars that had come from an open road. The tests' own search had the same gap.
- **Fix.** A car that leaves its first zone is out of it once it comes to such a network.
- **Cost.** A loaded map gets the fix when it is released again from its file.
- **Test.** `FewestZonesTest`, whose search now ends the first zone too, and fails without the fix.
