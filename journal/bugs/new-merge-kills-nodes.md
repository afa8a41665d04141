# A deploy that gave a bag a merge ended nodes

**Found by** an outside test of runs and upgrades, by a model.

**How it showed.** Three nodes of 256 MB held 122,000 tuples of 1 KB, at 85% of the quota. A deploy gave their bag a merge. Two nodes
ran out of memory, and again after each restart.

**Cause.** `Regrouping` built the new bag beside the old one and proposed it as one entry, on all of a node's partitions at once.
Followers also kept the old rows for their last versions.

**Fix.** It goes a row at a time, from a cursor in the store, so a new leader goes on where the last entry ended. A key's tuples are
first lifted out, in their order, since their new rows can be the old rows of others. A node's partitions share one batch's bytes.

Until the last batch the leader has no engine, enters no phase and reports nothing (`Regrouper`). So no rule, call or version meets a
half regrouped bag, and the next deploy's check waits. A replica that is short of room drops its versions from before, even the last run's.

A merge that fails makes an error for each tuple. Past the quota those are cut short, and at half of the reserve the regrouping waits
and says why. A successor that cannot get the merge's code makes the bag plain again, which takes no code.

**Cost.** A key that is larger than a batch is logged twice. A partition that waits for room serves nobody, not even takes, until it
has a larger node. Each batch looks up one more row. The partitions' format has four more kinds of rows.

**Test.** `RegroupingInBatchesTest`, which also passes the lead on after every entry, and `RegroupingTest`.

**On the way.** An entry that only names moved rows would have kept it one step, but small rows are copied with their pages, so the
bag would still be held twice. Refusing the deploy unless a second copy fits would refuse a space that is well inside its quota.
