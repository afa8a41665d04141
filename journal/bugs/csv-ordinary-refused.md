# Ordinary CSV was refused

**Found by** an outside test of Meridian's maps and files, by a model.

**How it showed.** Origins without a header got 400 if the first name held another separator, as in `"Depot, North";1;600`. A
speed of `50,000` refused a file in which `32,125` was read.

**Cause.** The separator was the first comma, semicolon or tab among the raw bytes, even inside quotes or inside a UTF-16
character. Every decimal comma before `000` was taken for a possible mark of thousands.

**Fix.** The text is decoded first. The separator is the one that sets off a number in the first line, outside quotes, since each
table has a number in its second column; a header falls back on the first. Only `1,000` is still refused, as no other reading in
thousands is within a limit.

**Cost.** commons-io, which was already on the class path, is now a direct dependency.

**Test.** `CsvTest.aSeparatorInTheFirstNameIsPartOfIt` and `onlyASpeedThatCouldBeAThousandIsRefusedForItsComma`.

**On the way.** On paper, preferring tabs, then semicolons, broke `1,<tab>2,<tab>30`, and taking the most frequent broke `a, b, c,
d;1;600`.

**Since then,** [A line that reads as a row is a row](../a-line-is-a-row.md) has replaced the pattern in this fix.
