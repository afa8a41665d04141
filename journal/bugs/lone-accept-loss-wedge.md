# A lone node with `--accept-data-loss` never led its damaged partition

- **Found by** an outside test of replication, by a model.
- **How it showed.** One checkpoint of a one-node cluster was damaged. Started with the flag, the node served, but that partition said for ever that it lacked saved
  data. No scan or backup of the space worked.
- **Cause.** Recovery emptied the log and kept the index that the replica knew to be committed. A replica below that never stands. An emptied log also shows only the founders, who may be long gone.
- **Fix.** If the newest map has the group settled on this node alone, and nobody knows better, a replica that was cut back drops that index and writes itself in as the
  only voter. This does not look at the flag: a node starts on such a log only with it, and a kill just afterwards would otherwise bring the wedge back. An empty disk is not
  treated so. The control group [goes on from the saved map](control-goes-back.md).
- **Cost.** None outside that case.
- **Test.** `AcceptedLossTest.aLoneNodeGoesOnWithWhatIsLeftOfALostCheckpoint`, for either partition and the control group.
- **Mended later.** If rules had sent tuples to or from the partition that went back, its channels' counts no longer agreed with its neighbours', and snapshots and runs
  never ended. Skipping a channel forward is not enough; the space now begins [a new life](../a-new-life.md).
