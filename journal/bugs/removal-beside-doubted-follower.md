# A removal does not end beside a follower that is in doubt (open)

**Found** by the simulator's campaign for the release, in seed 71,011,427. It was not tried on real processes.

**It shows** when one of a partition's three nodes is given up while another is behind and doubts its disk. The partition made no progress for 60 s. No promise about data was broken.

**Cause.** Not diagnosed. The simulated operator repeats its order every second, and the partition's term has leapt 60 times by the end. Perhaps each leap starts the follower's catching up afresh.

**Not tried,** for lack of time before the release.

**Test.** None yet. The seed shows it on the code of 0.4.0.
