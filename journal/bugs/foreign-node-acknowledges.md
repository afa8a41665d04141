# Another cluster's node acknowledged this cluster's writes

- **Found by** an outside test of replication, by a model.
- **It showed** when a one-node cluster started at a dead member's address. Of 100 acknowledged rows about 34 landed there, and keyed reads gave its rows.
- **Cause.** A node's HTTP API is a client, and a client's calls named only a space's number and a partition.
- **Fix.** Calls name the cluster, and a stranger counts as a node that is down. [Every call names its cluster](../naming-the-cluster.md) has the design, what was rejected, and the cost.
- **Test.** `OtherClusterTest.itCountsAsANodeThatIsDown`.
