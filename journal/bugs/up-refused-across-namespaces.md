# `cluster up` refused ports that were in use only in another network namespace

- **Found by** a test of this round's fixes on real processes, by a model that had not written them.
- **It showed** with two unrelated local clusters on one port, each in a namespace of its own. The second was told that its ports were in use. 0.3.0 started both.
- **Cause.** [The check that keeps a copied folder from its original](failed-up-makes-copy-the-original.md) went by the command lines of all processes on the machine.
- **Fix.** A process counts only if it shares the caller's network: `/proc/PID/net/dev` is the same file as the caller's own. Any user may look at that, unlike `/proc/PID/ns/net`.
- **Cost.** Two `stat` calls for each node that names one of the ports.
- **Test.** `SharedPortsTest.aNodeInAnotherNetworkNamespaceDoesNotHaveItsPorts` failed without the fix. The tester's script passes three times of three, and so does its control, run once.
- **On the way.** Asking whether the port is bound would have been portable, but misses an original that is still starting, and refuses a folder whose own nodes run.
