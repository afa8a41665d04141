# Old copies started a later space's partitions afresh

**Found by** an outside test of the data folders, by a model.

**How it showed.** Status called two nodes damaged, yet a space that was younger than their copies served 100 of 200 confirmed rows.

**Cause.** A peer's log condemned only its own group. Replicas that the copy never held opened as new.

**Fix.** A map that names a boot id which the folder never had means that it may lack replicas. That is saved before the map is. See [telling an old copy](../telling-an-old-copy.md).

**Test.** `EmptiedDisksTest.nothingThatHappensMeanwhileHidesTheAgeOfCopies`.
