# Runs filled their space, and then nobody could take

**Found by** the project's own tests, as the known issue `full-run-refuses-takes`.

**How it showed.** Takes wait for a run to end, and a run whose outputs have no room does not end.

**What can be done.** A run is one state in memory, so no schedule ends one that exceeds the heap, and abandoning it would lose confirmed writes. That case stays. The gradual one is ended: `RunGrowth` refuses triggers once the room is under twice what recent runs added.

The plain rule, "twice the last run's growth", was rejected on paper. After one large step of a load it would refuse all traffic, and for good, since no further run would correct it. So the guard

- counts only runs that had triggers of the same type from clients,
- takes the lesser of the last two, and
- scales that down for fewer triggers, but never up, since other partitions' triggers had their part in the growth.

A new leader knows nothing until it has seen two such runs.

**Test.** `GrowingRunsTest`.

**Cost.** Large runs stop up to two runs short of the quota. Smaller ones can fill the rest.
