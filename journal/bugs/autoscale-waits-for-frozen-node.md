# The autoscaler of a local cluster waited for a frozen node

- **Found by** a third outside test of the operator's tools, by a model.
- **How it showed.** With one of three nodes stopped by a signal, the cluster stayed under `--min`.
- **Cause.** The autoscaler starts members that are down before it adds new ones. It chose the frozen one, waited ten minutes, and would have chosen it again; likewise one that cannot start.
- **Fix.** It passes over a member whose process runs, and one that it has failed to bring up.
- **Cost.** If the member comes back, the cluster has a node more until the autoscaler shrinks it.
- **Test.** `ClusterCommandTest.growthPassesOverAMemberThatIsFrozenOrCannotStart`.
