# Quoted ids before a decimal comma were refused

**Found by** a test of Meridian and the clients on real processes, by a model.

**How it showed.** The speeds `"1";"2";30,5`, without a header, got 400.

**Cause.** The guess at the separator blanked quoted text, so the decimal comma was the first to set off a number.

**Fix.** The separator is the one with which the first line is a row or a header. See
[A line that reads as a row is a row](../a-line-is-a-row.md).

**Cost.** See there.

**Test.** `CsvTest.aDecimalCommaAfterQuotedIdsIsNoSeparator`.
