# An origin's name lost its no-break spaces

**Found by** a test of Meridian and the clients on real processes, by a model.

**How it showed.** An origin with a no-break space in its name got 200, but could not be found or deleted by that name. It was
merged with one that had a plain space.

**Cause.** To strip no-break spaces from the ends of a field, `Csv` replaced all of them.

**Fix.** Only the ends are stripped. Two names that differ only in the kind of space are two origins, with a warning.

**Cost.** An origin that was defined earlier keeps its plain spaces, so posting its file again adds a second one.

**Test.** `CsvTest.aNameKeepsItsNoBreakSpaces`.
