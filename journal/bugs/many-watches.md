# 200 watches and one large task ended one leader after another

**Found** by an outside test under stress, by a model.

**It showed** when a task emitted 100,000 tuples of 70 bytes, on nodes of 384 MB.

**Cause.** Each arrival is stored for each watch, and the bounds were applied only at the end of the batch.

**Fix.** They are applied at each arrival, with the room that the node has left for readers. The watches furthest behind end.

**Cost.** Three reads of the account for each tuple that arrives while a partition has a watch.

**Test.** `AccountAgainstHeapTest.watchesOfOneLargeTask`, which measures the heap within the batch.
