# A PBF file that was cut between blocks loaded without a word

**Found by** an outside test of Meridian's maps, by a model.

**How it showed.** Monaco without its last block had all its edges, but 1,390 of 6,561 times near restrictions changed.

**Cause.** The format has no mark for its end, so such a file is well formed.

**Fix.** The loader warns where the contents show a cut: the file has no relations, which writers put last, or its last block is as full as any before it.

**Cost.** A whole file without relations gets the warning too. So does one whose last block happens to be full.

**Test.** `MapFilesTest.aPbfFileThatSeemsCutBetweenBlocksGetsAWarning`, which failed before the fix.

**On the way.** A refusal would stop sound filtered extracts. A cut after a block that a writer ended for its size in bytes, among the relations, equals a sound smaller file and cannot be told.
