# The autoscaler ordered a machine for each restart of a node

- **Found by** an outside test of the operator's commands, by a model.
- **How it showed.** Three restarts of one node ordered three machines past `--max`.
- **Cause.** An order was a head count, which an old node met by coming back.
- **Fix.** An order is met by members that were admitted after it. A local cluster starts only as many nodes as are wanted. See [A command states its wish
  once](../a-command-states-its-wish-once.md).
- **Cost.** A replacement under an old id leaves the order standing for its ten minutes.
- **Test.** `ClusterCommandTest.anOrderStandsThoughItsCommandFailsOrAnOldNodeComesBack`.
