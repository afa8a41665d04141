# Two stray quotes dropped rows whose ids were written as 2.0

**Found by** a test of Meridian and the clients on real processes, by a model.

**How it showed.** With a ditto mark in the notes of `1.0,2.0,20` and `2.0,3.0,closed`, the service said 200, and the closure was
gone.

**Cause.** The guard against swallowed rows had its own idea of a number, which was narrower than that of the reader of ids.

**Fix.** Two lines that each read as a row are never one record. See [A line that reads as a row is a row](../a-line-is-a-row.md).

**Cost.** See there.

**Test.** `CsvTest.twoStrayQuotesAnywhereGiveTheCleanRowsOrALine` and `namesTheLineAndCauseOfBadTraffic`.
