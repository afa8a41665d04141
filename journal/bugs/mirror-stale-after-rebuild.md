# After a rebuild, a mirror gave the lost values for good

- **Found by** an outside test of recovery in the field, by a model.
- **It showed** when a cluster was rebuilt from its backup at the same address. `fresh()` gave a price from the lost history at once, and later mixed both histories.
- **Cause.** The new cluster has the same number for the space and uses the lost versions again, so the mirror took its own version for a later one.
- **Fix.** The new cluster serves none of its calls, and the mirror refuses its last view while it is displaced. [Every call names its cluster](../naming-the-cluster.md) has the design, what was rejected, and the cost.
- **Test.** `OtherClusterTest.aMirrorKeepsItsViewThroughAnOutageButNotOnceItsClusterIsReplaced`.
