# Cancelling an extra run cancelled the planned one

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** An `ADDED` run at 10:00 of the 08:00 trip was cancelled by its `start_time`, and the 08:00 run went too.
- **Cause.** `Placer` read `start_time` only for copies and for trips of `frequencies.txt`.
- **Fix.** `Intake` gives a report to the extra run with its start. A cancellation of no known run is rejected, and so is a report with another route's id, or with times of another day than its `start_date`. See [the design](../live-reports.md).
- **Test.** `LiveReportsTest.reportsOnAnExtraRunLeaveThePlannedOne` and `onlyADelayMayHaveASlightlyWrongStart`.
- **Cost.** A message with a start that is neither planned nor known is judged again on a fresh view. A cancellation with a wrong start is now rejected.
