# `stale=ok` lookups got 503 beside a live replica

- **Found by** a fourth outside test of the clients, by a model, in 1 of 15 kills of two nodes under traffic.
- **How it showed.** Lookups that missed the cache waited 30 s, and got "this replica has not reached version".
- **Cause.** A version is shown once a majority has it. The replica that was left had not got it, or not heard of its commit, and refused every key.
- **Fix.** A mirror keeps the names of the keys that its last versions changed (`LateChanges`). A fetch says since when its keys are the same, and a replica that lags answers from its own newest version if that is as late.
- **Considered.** Showing a version only once all replicas have it: one slow follower would hold up every lookup's freshness. Going back to an older view: runs must not go back.
- **Cost.** A number in each fetch, up to 32 searches for each fetched key, and names worth 1% of the cache's bound for each table, or 330 KB. Not timed. A fetch need no longer wait at a follower that is a moment behind.
- **Open.** A row that changed in a version which no live replica has cannot be read. Nor can any, if the replica lacks more than the mirror remembers: 32 changes of that table and partition, and none from before the mirror began or skipped a version.
- **Test.** `FollowersTest.aReplicaThatLagsServesAMirrorTheKeysThatHaveNotChangedSince`. The tester's script did not meet the race here, even before the fix.
