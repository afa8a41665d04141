# A leader whose disk hangs keeps the lead while its link to one follower is cut

**Found** by an outside test of the core, by a model.

**It shows** on three nodes. The link between 1 and 3 is cut, and node 1's syncs hang. Nodes 2 and 3 are a sound majority, but writes fail for as long as both faults last, and `status` says available.

**Cause.** `Leader.handOverIfDiskHangs` sees a stall only if the followers commit without the leader, which one follower cannot. `hasQuorum` counts the leader itself, so it does not resign, and node 2 refuses node 3's trial.

**Fix.** A node whose disk hangs now [withdraws, and counts as dead](../an-unfit-node-is-dead.md).

**Test.** `HungDiskTest.aLeaderThatIsAlsoCutOffFromAFollowerIsReplaced`.
