# A node that could not load a program kept its partitions' lead

**Found** by an outside test, by a model.

**It showed** when a node whose heap was too small for a program won elections after another's restart. Those partitions took no writes.

**Cause.** A node asks for a lead only once it has loaded the program, but elections take no heed of programs.

**Fix.** Every fifth beat, a leader whose newest program has failed to load, and which lacks the one that its partition runs, hands over to a current voter.
It draws that voter at random, so two such nodes do not keep the lead between them. Barring it from elections would be wrong: it may have the only complete log.

**Cost.** The partition waits about 5 s at most for each such leader. While no replica can load the program, the lead goes round.

**Test.** `UnfinishedUpgradesTest.aLeaderThatCannotLoadTheProgramHandsOver` failed without the fix.
