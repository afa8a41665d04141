# Of two extra runs of a trip, only the last was offered

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** Two `ADDED` entities with a planned trip's id and times at two stops were both accepted, and one ran.
- **Cause.** Two timed stops made any added trip wholly new, and such a trip was named without its start.
- **Fix.** An added trip with a planned id is a copy if its calls fit the plan, and is named by its start either way. An `ADDED` twin of a `NEW` or `DUPLICATED` trip in the same message is passed over. See [the design](../live-reports.md).
- **Test.** `LiveReportsTest.extraRunsWithTimesAreWholeCopies` and `anAddedTwinOfADuplicateIsPassedOver`.
- **Cost.** None.
