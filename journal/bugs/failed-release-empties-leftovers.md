# A failed release emptied the earlier leftovers

**Found by** an outside test of the clients' leads, by a model.

**How it showed.** A release that was stopped while matching had already truncated its `--leftovers` file.

**Cause.** The file was opened at the start, to find early that it cannot be.

**Fix.** Rows go to a temporary file, which is synced and renamed once whole. An earlier file with rows is moved aside, since a rerun
that succeeds would erase it just as well.

**Cost.** The file's folder must be writable.

**Test.** `LeftoverReportTest.noReleaseErasesEarlierLeftovers`.
