# A growing one-node cluster started on a damaged log

- **Found by** an outside test of leads in the core, by a model.
- **How it showed.** A second node joined and died while it was being filled. The first node's log was then damaged. It started without `--accept-data-loss`, and
  100 acknowledged rows were missing from a healthy cluster.
- **Cause.** Whether a peer could repair the folder was judged by where the map wanted the replicas, not by who voted.
- **Fix.** A node keeps the file `blob-lone` for as long as it is any group's only voter, by its newest or its committed members. The log itself could not serve: it
  is what is damaged, and once emptied it shows only the founders. The same test now decides whether `synced` is exact, so a power cut cannot pass such damage off as a torn tail.
  It also covers a group that removals have left with one voter.
- **Cost.** Two syncs for each write until every group has a second voter; not measured.
- **Test.** `OldFoldersTest.aNodeHoldsItsGroupsAloneUntilANewcomerVotes`.
