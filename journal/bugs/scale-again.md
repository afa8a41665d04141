# `cluster scale` said three nodes where there was one

- **Found by** an outside test of the operator's commands, by a model.
- **How it showed.** A shrink was interrupted, and finished by itself. `scale --nodes 3` then added nothing, and reported success.
- **Cause.** It counted the ids in `cluster.json`, and printed the number that it was given.
- **Fix.** It clears away nodes that have left, counts the map's members, cancels drains that it no longer wants, and checks the result. See [A command states
  its wish once](../a-command-states-its-wish-once.md).
- **Cost.** Nodes that joined a local cluster by hand count too.
- **Test.** `ClusterCommandTest.scaleGoesByTheMembersAndNotByTheFolder`.
