# A line that reads as a row is a row

CSV lets a quote join lines, so a stray quote can turn rows into part of an ignored note. The first guard searched a finished
field for digits between two separators. It missed ids written as `2.0`, came too late for a feed, and refused notes such as
"lanes 1, 2, 3". The separator was guessed by a second pattern of that sort.

**The rule.** Two lines that each read as a row, or as the header, are never one record. A line reads as a row if, taken alone,
it has vertex ids in the ids' columns, by the parser that reads real ids. The weight is not looked at, so a row with a bad one is
not lost either.

`CsvLines` gives FastCSV one line at a time. When the parser asks for more before it has ended a record, a quote is open, and the
lines are judged there and then. It also knows where the record began, so every refusal gets its line in one place. The same
test picks the separator: the one with which the first line is a row or a header.

**Cost.** Each line is copied once more: on a busy machine, reading a row took 330 ns in place of 220, and a body of one row 12 µs
in place of 6. A note is refused if a further line of it would itself be a row, such as `1, 2, 3` in
traffic or `Main Street, 12` in origins. A feed holds back the row with the stray quote until the next row comes, and then stops.
A line whose ids are malformed cannot be told from a note, so two stray quotes around it still hide it.

**Test.** `CsvTest.twoStrayQuotesAnywhereGiveTheCleanRowsOrALine` puts two quotes at every pair of places in four layouts.

**On the way.** On paper, ending every quote with its line refused notes as spreadsheets save them. Refusing any later line that
reads as a row refused such notes in the first column, where the ids follow the note's last line. The first version took the
separator of `"Lines 3;4;5",1,600` for a semicolon. The test of all pairs found that a note with a separator, and without its
closing quote, moves the ids; so they may lie further right by as many cells as the line has too many.

**Bugs.** [ditto-marks-drop-rows](bugs/ditto-marks-drop-rows.md), [live-feed-swallowed-by-quote](bugs/live-feed-swallowed-by-quote.md),
[stray-quote-names-no-line](bugs/stray-quote-names-no-line.md), [quoted-ids-decimal-comma-refused](bugs/quoted-ids-decimal-comma-refused.md).
