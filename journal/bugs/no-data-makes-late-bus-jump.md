# A late bus covered 15.7 km in no time

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** A bus 20 minutes late, with `NO_DATA` at its next stop, arrived on time, and its riders were promised a train.
- **Cause.** An unknown delay was taken for none, and no hop had a least duration.
- **Fix.** An unknown delay carries on. An inferred time leaves each hop half of its planned duration. See [the design](../live-reports.md).
- **Test.** `LiveReportsTest.noHopIsMadeInNoTime`, and `RandomJourneysTest` through `ReportForms`.
- **Cost.** A bus that is reported very early now leaves its earlier stops sooner.
