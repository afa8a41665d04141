# The autoscaler released machines on which members ran

- **Found by** an outside test of the operator's tools, by a model.
- **How it showed.** Six nodes on three hosts shrank to four. The manual's `--remove-command` stopped two hosts, and with them two of every three replicas.
- **Cause.** A machine counted as in use only if a node had joined on it since the drain began.
- **Fix.** The command runs once for a host, when no member is on it, up or down, by a map that is read just before. In a local cluster each process stands for a machine, as before.
- **Considered.** Running it for each node without `BLACKBOARD_HOST` would give the manual's command an empty argument. Draining whole hosts first frees more machines, but can leave fewer hosts than replicas.
- **Cost.** A command that was meant for each node of a shared host now runs only for the last. A drained node exits by itself.
- **Test.** `ClusterCommandTest.theAutoscalerReleasesNoMachineOnWhichAMemberRuns`.
