# `cluster scale` deleted the folder of a node whose admission was lost

- **Found by** a reading, by a model, and then shown on real processes.
- **How it showed.** Node 4 joined while node 3 was down. It was down itself when nodes 1 and 2 were removed with `--accept-data-loss`. The next `scale` deleted its folder, which could be the last copy of what the removal lost.
- **Cause.** A listed node that the map lacked, and had not removed, was taken for drained.
- **Fix.** Once the control group has gone back, such a folder is set aside as a removed node's is.
- **Cost.** In such a cluster, the folder of a node whose drain no command watched is set aside too. It holds no replicas.
- **Test.** `ClusterCommandTest.soDoesThatOfANodeWhoseAdmissionWasLost`.
