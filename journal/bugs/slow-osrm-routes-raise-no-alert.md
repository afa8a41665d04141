# `MeridianLookupsSlow` ignored routes that were asked through OSRM's API

**Found by** an outside test of 0.5.0, by a model.

**Showed.** Eight routes of 2 s each at `/route/v1/driving/…` left the alert silent.

**Cause.** The rule selected only `/v1/route`. OSRM's calls shared one label, so routes could not be told from tables.

**Fix.** OSRM's `route` has its own pattern, and so its own series, which the rule selects. Tables and batches stay out, since a large one rightly takes over a second.

**Test.** A case in alerts-test.yml. `RolesTest` requires a real service to have a series for each route that the rule names.
