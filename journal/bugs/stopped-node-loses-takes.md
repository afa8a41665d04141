# Stopping a node lost the tuples of its HTTP takes

**Found by** an outside test of the clients' open leads, by a model.

**How it showed.** 32 workers took in a loop at one node, which got `SIGTERM`. 21 tuples were nowhere.

**Cause.** The node's shutdown hook only logged. Takes that had committed were neither answered nor given back.

**Fix.** The hook refuses new takes, withdraws the open ones, and waits until each [handover](../handing-over.md) has ended. The node serves meanwhile, since it
may lead the partition.

**Cost.** A node with takes under way stops a commit later, or up to 5 s if their partitions do not answer. After `kill -9` only a key or a lease saves such a
tuple.

**Test.** `TakersThatLeaveTest.aNodeThatIsStopped…`.
