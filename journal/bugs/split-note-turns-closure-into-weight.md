# A comma in a note turned a closure into a weight

**Found by** a test of the core and of the last fixes, by a model.

**How it showed.** Under `from,to,place,weight,source`, the row `1,2,Via Roma, 12,closed,` got 200, and the road then took 12 ms.

**Cause.** The check for split notes covered only tables of speeds, which allow further cells. The others refuse those, but did not count an empty last one.

**Fix.** Any table refuses a row with a cell too many if a note stands before a column that is read.

**Cost.** Such a row is refused even if the cell is only a stray separator.

**Test.** `CsvTest.aSplitNoteTurnsNoClosureIntoAWeight`, which failed before the fix.

**After a check.** A model that checked the fix found that `id,from,to,weight` with a comma at each row's end was refused. If the last column is a required one, the empty cell cannot be its value, so such a row is read again.
