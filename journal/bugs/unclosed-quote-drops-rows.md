# One unclosed quote dropped all later traffic rows

**Found by** an outside test of Meridian's maps and files, by a model.

**How it showed.** A traffic file had `1,2,20,"Main Street` in its second line. The service said 200 and `meridian traffic` exited
with 0, but every later row was gone, a closure among them.

**Cause.** FastCSV allows an unclosed quote by default. The rest of the file became one field of the note column, which is
ignored.

**Fix.** `Csv` turns that off, and passes on the library's message, which names the line. Two stray quotes, such as ditto marks,
swallow the rows between them and are valid CSV. So a field with a line break is also refused if it holds a number between two
separators, as a swallowed row does. Traffic, speeds and origins share the reader.

**Cost.** A real note of several lines that holds the likes of ", 2, " is refused, with its line. On a feed from standard input,
the reader still waits for the closing quote until the feed ends or the field reaches the library's limit; it then fails, and none
of those rows has been counted as saved.

**Test.** `CsvTest.namesTheLineAndCauseOfBadTraffic`, its last three cases.

**On the way.** A warning for every line break in an ignored field was the first idea, but the rows would still have been lost.
Refusing every such field would have refused notes as spreadsheets save them.

**Since then,** [A line that reads as a row is a row](../a-line-is-a-row.md) has replaced the pattern in this fix.
