# The autoscaler repeated a failed add command at every reading

- **Found by** an outside test of long-running use, by a model.
- **How it showed.** A command that started one machine and then failed was run ten times in ten seconds.
- **Cause.** The order was noted only after the command had succeeded.
- **Fix.** It is noted first. Either command is killed after ten minutes, so that one that hangs does not end all scaling.
- **Cost.** A command that fails and has started nothing is tried again only after ten minutes.
- **Test.** `ClusterCommandTest.anOrderStandsThoughItsCommandFailsOrAnOldNodeComesBack`.
