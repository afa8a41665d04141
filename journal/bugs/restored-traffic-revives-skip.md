# After a restore, Meridian's reader skipped rows that an operator had asked for

- **Found by** the model that fixed [the same in `kafka in`](restore-revives-withdrawn-skip.md). No release has it.
- **How it showed.** An offset was raised over a row, a backup was taken, and the offset was lowered again. The restored space never got that row.
- **Cause.** The space's place says how far the reader has come, but not what it passed over on the way.
- **Fix.** The bookmark keeps each skip as well as each lowering (`Jump`). Both readers go on at the first record that their backup skipped and an operator has since asked for. Meridian's then applies the later rows again, as the original space did, so each edge ends with its newest row.
- **Considered.** Going back to the lowered offset itself would repeat rows even where nothing was skipped, and undo other feeds' rows.
- **Cost.** About 70 bytes in the bookmark for each reset. All that a reader of 0.5.0 has read counts as possibly skipped.
- **Test.** `tools/kafka/run.py --mishaps restored_skipped_row`, and `ResumptionTest.aLoweredOffsetBringsBackOnlyWhatTheBackupLacks`.
