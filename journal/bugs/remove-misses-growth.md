# `cluster remove` lost rows without asking for `--accept-data-loss`

- **Found by** an outside test of replication, by a model.
- **How it showed.** A node fell behind while its groups grew from two voters to three. The other two saved 100 rows and were lost. `remove` asked for no flag,
  and the rows were gone.
- **Cause.** The survivor's log showed two voters, of which one sure survivor is enough. But a promotion counts as soon as it is written, so the other voter and
  the learner had become a majority unseen.
- **Fix.** Where the sure survivors are no majority, a group is at risk if any learner or other holder is gone, or cannot vouch for its disk. That covers four
  voters growing to five too.
- **Cost.** The flag is sometimes asked for where nothing was lost, since no survivor can tell.
- **Test.** `RemovalTest.theLastOfTwoVotersIsARiskIf…` and `…OnlyIf…`.
