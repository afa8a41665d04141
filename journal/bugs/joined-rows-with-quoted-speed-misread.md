# A quoted speed hid that two rows were joined

**Found by** a test of the core and of the last fixes, by a model.

**How it showed.** `1,2,202,3,"12,5"`, two rows without their line end, set a speed of 202 km/h.

**Cause.** To pass quoted comments with commas, the check took every quoted cell for text. That was a regression.

**Fix.** A quoted number counts as a number.

**Cost.** None.

**Test.** `CsvTest.aQuotedSpeedHidesNoJoinedRows`, which failed before the fix.
