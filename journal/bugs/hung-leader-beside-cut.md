# A leader whose disk hangs keeps the lead while its link to one follower is cut

**Open; not tried.** **Found** by an outside test of the core, by a model. `tools/known-issues/hung-leader-beside-cut.py` shows it.

**It shows** on three nodes. The link between 1 and 3 is cut, and node 1's syncs hang. Nodes 2 and 3 are a sound majority, but writes fail for as long as both faults last, and `status` says available.

**Cause.** `Leader.handOverIfDiskHangs` sees a stall only if the followers commit without the leader, which one follower cannot. `hasQuorum` counts the leader itself, so it does not resign, and node 2 refuses node 3's trial.

**An idea.** A leader that has synced and committed nothing for seconds could resign, and not stand again until its disk works.
