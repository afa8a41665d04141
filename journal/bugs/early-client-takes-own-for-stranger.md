# A client that was opened during the first `cluster up` never reached it

- **Found by** a test of this round's fixes on real processes, by a model that had not written them.
- **It showed** with a client that was given the folder before its first node ran. It took that cluster's nodes for another's until it gave up.
- **Cause.** [Naming the cluster](../naming-the-cluster.md) brought this. The client read the folder's id once, when there was none yet.
- **Fix.** Until it has a map, a client reads the folder again whenever a node says that it is a stranger.
- **Cost.** None once it has a map.
- **Test.** `SharedPortsTest.aClientThatIsOpenedBeforeTheFirstNodeReachesIt`, on real processes.
- **On the way.** The tester's script was not kept, so the case was rebuilt from its title.
