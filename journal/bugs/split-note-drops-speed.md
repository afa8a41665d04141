# A comma in a note dated a speed to 1970

- **Found by** an outside test of the feeds, by a model.
- **How it showed.** Under `from,to,speed,place,observed_at`, the place `Via Roma, 12` made 12 the time. The closure was acknowledged, counted as overtaken, and ignored.
- **Cause.** The check for a split row knew only the three required columns, and dropped empty last cells before it counted. Any positive number was a time.
- **Fix.** The check covers every column that is read, and a decimal comma is caught although the last cell is empty. A time before the year 2000 is refused, which also catches a bare year and a spreadsheet's day number.
- **Considered.** Refusing every empty cell too many would refuse files whose rows end in a separator.
- **What failed on the way.** The first fix still misread a split note before the speed if the row's last cell was empty. A model that checked the change found that.
- **Cost.** A row with a stray last separator is refused if it could also be a split one. A counter can no longer stand in for `observed_at`.
- **Test.** `CsvTest.aSplitCellNeverChangesWhatARowSays` splits cells under random orders of the columns; `aNumberThatIsNoRecentTimeIsRefused`.
