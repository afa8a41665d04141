# A round of slow tasks held its partition for half a minute

**Found** by an outside test of the engine, by a model.

**It showed** with 6,000 tasks of 5 ms, each with an input on another partition. Reads of other keys got 503.

**Cause.** A round ran all its tasks in one step, bounded only by their output.

**Fix.** It starts no more after 100 ms, and the rest go to the next round. A round that gets its keys in a batch of that age waits for the next batch, so many rounds do not add up.

**Cost.** A reading of the clock for each task in a round, and a round trip for each 100 ms of work. Not measured.

**Test.** `RoundBoundsTest.slowTasksLetTheBatchEndAndKeepTheirOrder` and `alsoWhenManyRoundsGetTheirKeysAtOnce`.
