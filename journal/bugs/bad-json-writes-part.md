# A refused file had stored 100,000 tuples

**Found by** an outside test of the clients, by a model.

**How it showed.** `blackboard write` got 100,001 tuples, the last with a null in a list. It exited with 1 and had stored the
rest, so mending the file and sending it again doubled them.

**Cause.** The first of its two passes only parsed. What the codec or the key function refused was found part by part, as they
were sent.

**Fix.** The first pass also encodes and keys each tuple, through `AsyncSpace.check`, and an error names the tuple and its line.

**Cost.** Input from standard input is encoded twice; not measured.

**Test.** `JsonTest.aMistakeLateInALongInputWritesNothing`.
