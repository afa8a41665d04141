# A report on a loop's last stop landed on its first

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** A bus one minute late at the end of its loop was offered round the loop again, 31 minutes late.
- **Cause.** Without `stop_sequence`, the first pass of the stop was taken, whatever the time.
- **Fix.** `Passes` chooses the passes that keep the report's order and fit its times best. See [the design](../live-reports.md).
- **Test.** `LiveReportsTest.aLoopsReportLandsOnThePassThatItsTimeFits`.
- **Cost.** Each call without `stop_sequence` scans its whole pattern. The design has the timing.
