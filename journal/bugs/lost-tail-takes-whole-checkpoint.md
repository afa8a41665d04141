# A lone node that lost its log's end threw away a whole checkpoint

- **Found by** shifting the timings of `AcceptedLossTest`, which then failed in 5 of 24 runs.
- **How it showed.** After `--accept-data-loss`, a partition was empty, although only the last writes were damaged.
- **Cause.** The only record that named its new checkpoint was in the lost end, and the old checkpoint had been deleted. The start deleted the new one as a leftover.
- **Fix.** At level 6, a node that holds a group alone repeats those records in a file of their own. A start that has lost the log's end takes up any whole checkpoint that is named there.
  A checkpoint does not say which entry it stands for, so it cannot be adopted without a record. Beginning a segment after each one would have cost far more writes.
- **Cost.** One small file is saved after checkpoints, at most five times a second, and not on a full disk. Before `cluster finalize` the fault remains.
- **Test.** `AcceptedLossTest.aLoneNodeKeepsACheckpointThatOnlyTheLostEndOfItsLogNames`.
