# The refusal of a stray quote named no line

**Found by** a test of Meridian and the clients on real processes, by a model.

**How it showed.** One of 5,000 quoted notes lacked its closing quote. The 400 said only "Unexpected character after closing
quote".

**Cause.** The line came from the library's messages, and the one that was passed on did not always have it.

**Fix.** The reader counts lines itself, and adds the line to every refusal in one place. See
[A line that reads as a row is a row](../a-line-is-a-row.md).

**Cost.** See there.

**Test.** `CsvTest.namesTheLineAndCauseOfBadTraffic` and `aLineWithoutEndIsRefused`.
