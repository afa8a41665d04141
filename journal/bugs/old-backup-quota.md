# A large backup of 0.2.0 could not be restored on a node of the same size

**Found** by an outside test of the operator's tools, by a model.

**It showed** with a space that filled 85% of what 0.2.0 allowed. Its data folder opened whole.

**Cause.** 0.2.0 let a space fill 75% of the heap, and imports stopped at the quota of 56%.

**Fix.** As for [own-backup-quota](own-backup-quota.md): imports go on to 73%. Stopping at the spare room would have mended that bug and not this one.

**Cost.** The restored space takes no writes until it is back under its quota.

**Test.** `FullSpaceTest.aRestoreMayFillMoreThanTasksCould`.
