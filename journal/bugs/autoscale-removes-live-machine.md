# The autoscaler released a machine that was serving again

- **Found by** an outside test of long-running use, by a model.
- **How it showed.** The remove command failed for a while. A new node joined on the drained node's machine, and the command was then run for that machine.
- **Cause.** It looked only for the old id.
- **Fix.** It gives up the release if a node admitted since has that address or host, and releases nothing while an order is open, whose node may be booting
  there.
- **Cost.** Where nodes share a host, one that joins during a drain keeps the remove command from running for that drain.
- **Test.** `ClusterCommandTest.aMachineThatIsInUseAgainIsNotReleased`.
