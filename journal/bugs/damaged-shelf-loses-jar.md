# One flipped bit on one disk lost a program from the history

**Found** by a test of this round's fixes on real processes, by a model. No release had it: 0.3.0 has no `shelved-` files.

**It showed** after a bit flipped in the control leader's `shelved-` files: `rollback` said "no space has program", and status was healthy.
That node's next checkpoint left the jar out, so replacing the other two disks lost it for good.

**Cause.** `KeptJar.read` gave "empty" for a damaged file, as for a jar that a later entry had discarded. An image rightly skips the latter.

**Fix.** A jar knows whether it was discarded. If it was not, a damaged or missing file throws `DamagedException`, and the node stops, as for
any other file that it reads back. Its next start writes the file again from the checkpoint and log.

**Cost.** The node is down until it is started again. The finder's script expected it to stay up, so it was also run with that restart added.

**Test.** `ControlMachineTest.aDamagedJarIsNotTakenForADiscardedOne`. `keptJarsLieOnTheDiskAndNotOnTheHeap` had expected "not found" for
a deleted file, which was this bug; it now expects the exception.
