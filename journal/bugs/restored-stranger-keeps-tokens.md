# A dropped space's tokens held for another space's backup

**Found** by an outside check of [an earlier fix](token-outlives-its-space.md), by a model.

**It shows** when `team` is dropped, and a backup of `payroll` is restored under that name. The old team's token took payroll's tuples.

**Cause.** Every finished restore gave the name's tokens back. The control group never learnt which name the backup had.

**Fix.** From level 6, the client ends the restore of a renamed backup with a request of its own, which treats the tokens as a deploy does.

**Cost.** One more case in level 6's requests, added before its release. An owner who restores a copy's backup under the original's name must issue that space's tokens again.

**Test.** `AccessTest.aDroppedSpacesTokensHoldForAnotherSpacesBackupOnlyIfOneOfThemRestoresIt`.

**What is left.** Only names are compared, so a backup of an earlier space of that name, or of one in another cluster, gets the tokens. So does any restore by a client of 0.5.0. `tools/known-issues/restored-namesake-keeps-tokens.py` shows the first.
