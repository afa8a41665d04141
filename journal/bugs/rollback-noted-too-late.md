# A keyed rollback applied again after a backup that fell within it

**How it showed.** The caller gave up after the control group had saved the rollback. A backup then had the earlier program but no note, so the repeat undid a later deploy in the restored space.

**Fix.** `RollbackNote` stores the target program before the change, as well as the old note after it. A restored space with only the first note answers with success if its backup had that program, and otherwise refuses.

**Why two notes.** A backup from after the rollback and a further deploy has another program, and only the second note shows that the rollback was made.

**A trap.** A rollback that is refused leaves its first note too. The note names its cluster and space, so that the repeat goes ahead there, even in a space that was once restored.

**Cost.** A keyed rollback is refused while its note's partition is down, full or without its program. One that names its revision goes ahead, since it may be the cure.
We first let all go ahead if the leader answered at all, which left the bug for such partitions.

**Tests.** `UpgradesTest.aBackupHasTheKeyOfARollbackThatHasNotEnded`, which asserted the bug before, and `aRollbackThatWasOnlyBegunCanBeRepeatedUntilItsSpaceIsRestored`.
