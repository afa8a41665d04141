# `--accept-data-loss` left a growing one-node cluster without leaders

- **Found by** an outside test of this round's fixes, by a model.
- **How it showed.** A second node died while it was being filled, and the first then lost a checkpoint. Started with the flag, and with the second back, its partition said "electing a leader" for good.
- **Cause.** A replica that was cut back [went on alone](lone-accept-loss-wedge.md) only if the map had its group settled on that node. And `cluster remove` did not see that
  a lone voter waits for the holders in the map, if its own log does not name them.
- **Fix.** Accepting a loss puts every group in its next era, now the control group too. A replica whose log is cut back and ends before that era goes on alone, once every other holder has answered or been removed
  and none knows of a second voter. The group then grows again. A learner starts again empty when it meets a leader of a later era, since it may hold commits that the leader has lost.
- **What failed on the way.** The first try went by the folder's mark of being alone, and only for groups in mid-move. The control group had finished its move, in the part of the log that was lost.
- **Cost.** What only a learner holds is not saved from the loss.
- **Test.** `AcceptedLossTest.soDoesOneWhoseClusterWasGrowing`, for three kinds of damage, with the newcomer back, back empty, or removed.
