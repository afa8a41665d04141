# A keyed lease got another id when it was repeated after an upgrade

- **Found by** the outside audit, with an upgrade from 0.3.0 among its faults.
- **It showed** as the same tuple under a longer id. Both ids worked, but a worker could take them for two leases.
- **Cause.** Since [every call names its cluster](../naming-the-cluster.md), the client put the cluster's id into each token, also when it came from a reply that 0.3.0 had stored.
- **Fix.** A lease is written as in 0.3.0. Its random part already tells it from another cluster's, which is still refused as `expired`.
- **Cost.** If the space has another number there, or too few partitions, that refusal is `invalid`, as in 0.3.0.
- **Test.** `DamagedTextAndFilesTest.aLeaseKeepsTheText...`, and `OtherClusterTest.aLeaseSettlesNothingThere` for what must stay true.
