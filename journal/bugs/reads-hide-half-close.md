# Pipelined reads hid a close of the sending side

**Found** by an outside check of [an earlier fix](short-pause-ends-read-pipeline.md), by a model. 0.5.0 loses the write too.

**It shows** when a client pipelines a poll, 14,000 reads and 3,000 writes, and closes its sending side while the node stands still for 3 s. The writes then overwrote a later confirmed one, in 4 runs of 4 with 14,000 or 25,000 reads.

**Cause.** While only reads had been read, the server went on probing after the standstill. A probe that drew no reset counted as seeing the client, which wiped out the standstill before the first write was reached.

**Fix.** After a standstill of 2 s a probe no longer counts, as a reply already did not. Reads go on, and a change waits until the socket has been read to its end.

**Cost.** Such a pipeline gets 429 if what follows its first write has no room.

**Test.** `StalledReadsTest.theWriteBehindThemIsNotMadeForAClientThatLeftMeanwhile`.

**On the way.** With 9,000 reads the check's script passed.
