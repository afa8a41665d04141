# A second start hid that a folder is an old copy

**Found by** an outside test of the data folders, by a model.

**How it showed.** Old copies of two folders of three were each started once with no peer up. The cluster then served 100 of 200 confirmed rows.

**Cause.** A replica's boot ids since it was sure were only in memory. After a second start it could not say whether the id in a peer's log was one of its own.

**Fix.** The note of descents lists them, ahead of the entry that 0.5.0 reads. The map shows the age too, however often the copy has started. See [telling an old copy](../telling-an-old-copy.md).

**Test.** `EmptiedDisksTest.nothingThatHappensMeanwhileHidesTheAgeOfCopies` and `restartsDoNotHideThatOtherFoldersWereFilledInTheirPlace`.
