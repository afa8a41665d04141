# A new or replaced trip lost the stops that had no prediction

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** The trip ended at its last predicted stop, and the reply rejected nothing.
- **Cause.** `scheduled_time` was never read, and calls without a time were filtered out.
- **Fix.** `OwnCalls` makes a plan of the scheduled times, and the common forecast runs over it. A stop with no time at all has its entity rejected. See [the design](../live-reports.md).
- **Test.** `LiveReportsTest.aStopWithOnlyAScheduledTimeIsKept`, and `RandomJourneysTest` through `ReportForms`.
- **Cost.** Such a trip shows no planned times if a prediction is over 34 minutes early or four hours late.
