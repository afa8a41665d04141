# A release that lost had lowered the replicas and added tiers

**Found by** an outside test of the clients, by a model. The two kin below were leads from reading.

**How it showed.** The earlier of two loaders said "this load changed nothing". The winner's five replicas had become three, and the space had tiers for good.

**Cause.** A loader deployed its rules, replicas and tiers before it knew whether it would switch.

**Fix.** `Settings` judges them first and changes them after the switch, unless a later release has switched by then. Tiers in place move no key, so cells can
be dealt to tiers that the space does not have yet. `Headroom` counts the replicas that will come. Rules are deployed early only where tasks are parked, since
the retry may need them.

**Kin.**
- A service that chose its rules before the move to tiers could deploy them after it. Every deploy of Meridian's now names the revision that it saw, and chooses again if that has gone.
- A release without a file was refused if an earlier one switched while it read. It now keeps its turn and reads again.
- A loader that was held up just after its switch could say that it had changed nothing. It now knows its map among the retired.

**Cost.** A loader that dies just after the switch leaves the replicas and tiers as they were. Fewer replicas no longer make room for the release that asks for them.
A loader that stood still between its deploy and its change of replicas had the last word, until [a fence ended that](frozen-loader-deletes-winner.md).

**Test.** `RivalReleasesTest`.
