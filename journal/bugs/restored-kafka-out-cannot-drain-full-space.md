# kafka out --restored could not start on a full space

**Found** by a new tester of 0.7.0, a model.

**Symptom.** It exited with "take tuples out", which only it would have done.

**Cause.** A source's progress is read and noted by an append without tuples, and that was judged as a write.

**Fix.** Such an append needs only the room of a call that gives tuples up.

**Test.** `FullSpaceTest.aConnectorReadsAndNotesItsProgressInAFullSpace`.
