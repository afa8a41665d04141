# One unclosed quote stalled a live feed

**Found by** a test of Meridian and the clients on real processes, by a model.

**How it showed.** After a note without its closing quote, `meridian traffic -` read 15,000 closures, applied none and said
nothing. A feed whose lines end in a bare CR was always one row behind.

**Cause.** A field was judged only once the parser had finished it. After a CR, the parser waited to see whether an LF followed.

**Fix.** Each line is judged as it comes, and reaches the parser with an LF. See
[A line that reads as a row is a row](../a-line-is-a-row.md).

**Cost.** The feed stops at the next row, as it does at any malformed one.

**Test.** `CsvTest.aFeedStopsAtTheFirstRowThatAQuoteTakesIn` and `aFeedsRowIsHandedOverWhenItsLineEnds`.

**On the way.** The finder's script still failed: the command closed the pipe before it had printed the cause, so the feed saw
only a broken pipe. Standard input now stays open until the command ends.
