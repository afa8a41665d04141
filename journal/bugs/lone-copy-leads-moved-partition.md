# A copy of the once-lone first node led partitions that had moved away

- **Found by** an outside test of leads in the core, by a model.
- **How it showed.** With a slow disk, and the partitions' holders paused, the copy gave an idle client old rows and acknowledged writes that were lost.
- **Cause.** `LoneVoters` let a replica stand once the newest map had its group at all. The fence that bars a replica which missed a move came only once that map was on disk.
- **Fix.** It fences by the newest map in the same step. A move that the map has not seen finished leaves no fence, so it also
  [hears that map's holders](lone-copy-leads-control-group.md), which is the cost.
- **Test.** `OldFoldersTest.aCopyOfTheOnceLoneNodeLeadsNothingThoughOnlyOneMemberAnswers`, with the slow disk.
