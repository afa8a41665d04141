# A stop across longitude 180 was not found

- **Who found it.** An outside tester of 0.7.0, a model.
- **How it showed.** A rider 106 m from a stop got no journey.
- **Cause.** `Stops.near` asked its tree for one box, which ends at 180.
- **Fix.** It asks again for the part beyond.
- **Test.** `LiveReportsTest.aRiderWalksAcrossLongitude180`.
- **Cost.** None.
