# A dropped space's tokens held for another space's backup

**Found** by an outside check of [an earlier fix](token-outlives-its-space.md), by a model.

**It shows** when `team` is dropped, and a backup of `payroll` is restored under that name. The old team's token took payroll's tuples.

**Cause.** Every finished restore gave the name's tokens back. The control group never learnt which name the backup had.

**Fix.** From level 6, the client ends the restore of a renamed backup with a request of its own, which treats the tokens as a deploy does.

**Cost.** One more case in level 6's requests, added before its release. An owner who restores a copy's backup under the original's name must issue that space's tokens again.

**Test.** `AccessTest.aDroppedSpacesTokensHoldForAnotherSpacesBackupOnlyIfOneOfThemRestoresIt`.

**What was left.** Only names were compared, which [a later fix](restored-namesake-keeps-tokens.md) took up.
