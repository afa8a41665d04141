# A dropped space's tokens held for an earlier namesake's backup (mended in part)

**Found** by a model, as what [an earlier fix](restored-stranger-keeps-tokens.md) left.

**It shows** when a name passes from one team to another, the second team's space is dropped, and the first team's backup is restored. The second team's token took those tuples.

**Cause.** A restore compared only names.

**Fix.** The spaces of one name start at ever higher versions, and a backup has its space's first version. From level 6, when a space is made that is no heir to the name's tokens, the control group notes its first version. A backup of a space that began below that is restored like one of another name. The note is an entry of `SpentVersions` under a name that no space can have, so no format changes. It outlasts an accepted loss.

**Cost.** An owner who drops a space, deploys it anew, and then goes back to a backup from before that must issue its tokens again, at each such restore. A reused name takes two of the list's 1,024 entries.

**Test.** `AccessTest.aDroppedSpacesTokensHoldOnlyForBackupsFromSinceTheNameChangedHands`.

**Rejected.** Keeping tokens only for a backup of the very space that was dropped would lock everyone out at a second restore. Counting a forgotten note as a change of hands would do so after every accepted loss.

**What is left.** A backup does not name its cluster, so another cluster's can get the tokens: `tools/known-issues/restored-namesake-keeps-tokens.py`. Nothing is noted before level 6, a full list drops its oldest notes, and a client of 0.5.0 does not look at them.
