# An option that was named twice was refused without OSRM's code

- **Found by** an outside test of routing, by a model.
- **How it showed.** Leaflet Routing Machine adds its user's `overview` after its own, and got 400.
- **Cause.** The web server refused the repeat before OSRM's handler ran.
- **Fix.** OSRM's paths leave the whole query to their handler, where the last value counts.
- **Cost.** None.
- **Test.** `OsrmTest.theLastValueOfARepeatedOptionCounts`.
