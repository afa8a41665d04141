# Some spellings of heights and weights were ignored without a word

**Found by** an outside test of Meridian's maps, by a model.

**How it showed.** A car of 2 m drove under `maxheight=6'0''`.

**Cause.** An unreadable limit counted as none, and nothing reported it.

**Fix.** More spellings are read, without regard to case. Any limit that has a digit and still cannot be read is counted in the loader's report.

**Cost.** A map must be released again to gain from it.

**Test.** `TagsTest` and `MapFilesTest.whatCannotBeObeyedOrReadBansNothingAndIsCounted`, which failed before the fix.
