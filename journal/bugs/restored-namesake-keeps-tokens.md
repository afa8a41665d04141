# A dropped space's tokens hold for an earlier namesake's backup

It was **found** by a model, as what [an earlier fix](restored-stranger-keeps-tokens.md) left.

**It shows** when a name passes from one team to another, the second team's space is dropped, and the first team's backup is restored. The second team's token takes those tuples.

**Cause.** A restore compares only names.

**The fix that was undone** (3e49cd27). When a space was made that was no heir to its name's tokens, the control group noted its first version. A backup of a space that began below that was restored like one of another name, which ends the tokens.
A model that checked it found two ordinary recoveries that now revoked good tokens without a word, and so ended Meridian's services: restoring the same backup twice after the owner had once loaded the space anew, and a restore after a killed load had been replaced.
The old bug takes an administrator who restores another team's data under a name. Losing every token in the middle of a recovery is likelier, so the fix went.

**Rejected.** Keeping tokens only for a backup of the very space that was dropped would lock everyone out at a second restore.

**Not tried.** A space could carry a lineage that its backups keep and its tokens name. That changes three formats, and would also tell another cluster's backup apart.

**The fix that stands** asks. A backup now names its cluster, and a space's first version tells it from the other spaces of its name. So a backup of the space that was dropped last is known, and keeps the tokens. For any other of that name the restore is refused, naming the tokens, until the operator says which way. Both recoveries above now cost a flag, and end nothing silently.
The client asks, since an administrator who may restore may also answer. `dropIfUnchanged` marks the tokens too, and the connection that called it passes them on with its deploy. A loader that dies between the two loses them, which is the safe side.
`AccessTest.aRestoreAsks…` and `aSpaceThatWasDroppedToBeReplaced…` test it.
