# A keyed rollback applied again after a backup that fell within it

**How it showed.** The caller gave up after the control group had saved the rollback. A backup then had the earlier program but no note, so the repeat undid a later deploy in the restored space.

**Fix.** `RollbackNote` stores the target program before the change, as well as the old note after it. A restored space with only the first note answers with success if its backup had that program, and otherwise refuses.

**Why two notes.** A backup from after the rollback and a further deploy has another program, and only the second note shows that the rollback was made.

**A trap.** A rollback that is refused leaves its first note too. The note names its cluster and space, so that the repeat goes ahead there, even in a space that was once restored.

**Cost.** A keyed rollback is refused while its note's partition has no leader; it could not have taken effect before that returned. A leader that is full, or lacks its program, cannot store either note.
The rollback may be the cure for that, so it goes ahead.

**Tests.** `UpgradesTest.aBackupHasTheKeyOfARollbackThatHasNotEnded`, which asserted the bug before, and `aRollbackThatWasOnlyBegunCanBeRepeatedUntilItsSpaceIsRestored`.
