# A rebuild dropped the edges that a feed added meanwhile

- **Found by** an outside test on real processes, by a model.
- **How it showed.** `load --replace` without a file left over 13 of 36 far edges that were added while it ran.
- **Cause.** A cell knew the new names only of the far ends that the graph had when it was read back.
- **Fix.** [It asks for the others](../asking-for-a-name.md).
- **Cost.** Such a cell forwards all its traffic once more for each answer.
- **Test.** `RebuildTest.farEdgesThatAreAddedMeanwhileStay`. `RandomReleasesTest` no longer avoids the case.
