# An interrupted `cluster remove` cost every group a voter for good

- **Found by** an outside test of replication, by a model.
- **How it showed.** The command was killed after it had freed the groups. The node came back, and every group stayed at two voters beside it.
- **Cause.** The groups had struck the node from their targets, while the map still had it in settled placements. Nothing compared the two.
- **Fix.** A leader reports a node that a settled placement has and its group lacks, and the control group records the removal. [A command states its wish
  once](../a-command-states-its-wish-once.md) says why the node is not taken back.
- **Cost.** A new report to the control group. `drain --cancel` refuses a node that is being removed.
- **Test.** `DepartedTest.aRemovalThatOnlyTheGroupsHeardOfIsFinishedByTheCluster`.
