# After a rebuild, a client's calls went to another space

- **Found by** an outside test of the clients, by a model.
- **It showed** when two backups were restored in another order at the same address. An application that had stayed connected read and wrote the wrong space.
- **Cause.** The client ignored the new cluster's map and kept the old one, but the new nodes served its calls by number.
- **Fix.** Calls name the cluster, so they fail as unavailable, with nothing sent. [Every call names its cluster](../naming-the-cluster.md) has the design, what was rejected, and the cost.
- **Test.** `OtherClusterTest.nothingIsServedWhileItStandsInOurPlaceAndAllIsOnceOursIsBack`.
