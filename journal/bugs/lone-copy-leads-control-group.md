# A copy of the once-lone first node led the control group

- **Found by** an outside test of leads in the core, by a model.
- **How it showed.** The copy started with a `--join` that named only members outside the control group, while its other voters were paused. It
  acknowledged a deploy and 100 rows, which were lost, and then crashed.
- **Cause.** `LoneVoters` knew only of the groups that the answering nodes held, and did not make the control group wait for their newer map.
- **Fix.** Every lone replica waits for a map as new as any that it has heard of, and then for the holders that this names. The node fetches that map itself: after a
  power cut a true lone voter can be behind a newcomer that its saved map lacks, and would otherwise wait for ever. See [the design](../one-seat-many-folders.md).
- **Cost.** After a reboot, a lone voter also waits for a newcomer that is in the map and not yet in its log. Status names the address.
- **Test.** `OldFoldersTest.aCopyOfTheOnceLoneNodeLeadsNothingThoughOnlyOneMemberAnswers`.
