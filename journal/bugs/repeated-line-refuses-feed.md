# A repeated line refused a feed

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** A feed of São Paulo has each line of `calendar.txt` twice, and did not load.
- **Cause.** Any second use of an id or a `stop_sequence` was a fault, even where the lines agreed.
- **Fix.** A line that agrees with the earlier one is left out with a warning, in every table. One that differs still refuses the feed. By the same policy, a trip whose times are missing or run backward is left out, unless several and over 5% are: a broken export must not replace a sound timetable.
- **Test.** `GtfsFeedTest.repeatedLinesAreLeftOutWithAWarning` and `oneTripWithBadTimesIsLeftOutAndManyRefuseTheFeed`.
- **Cost.** The loader keeps eight bytes for each id.
