# A removal does not end beside a follower that is in doubt

**Found** by the simulator's campaign for the release, in seed 71,011,427. It was not tried on real processes.

**It shows** when one of a partition's three nodes is given up while another is behind and doubts its disk. The partition made no progress for 60 s. No promise about data was broken.

**Cause.** The group needs both survivors, so it serves only once the follower has caught up. Until then the operator's command repeats its order every second.
Each order began a new era after the best log's term, which the newly elected leader had just raised. That deposed the leader, and the follower's image began again.
So any copy that takes over a second never ended, which on real data is most of them.

**Fix.** A replica that has begun an era for these nodes, and has a leader, ignores the repeat. The fix is in the node, so it holds for the command of 0.4.0 too.

**Test.** `RemovalBesideUnsureTest`. Without the fix, the follower has made no progress after 40 s.
