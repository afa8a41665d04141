# A waiting take was not woken when a discard freed its tuple

**Found** by an outside test of the clients, by a model.

**It showed** in an `inOrder()` bag: the take ended up to 5 s after the discard, when its client asked again.

**Cause.** Waiting reads heard only of tuples that arrived or returned, and not of those that a parked one had ceased to hold back.

**Fix.** A retry or discard in such a bag has the reads that wait on its key, or on the whole bag, look again. That is also its cost.

**Test.** `InOrderTest.aTakeThatWaitsGetsWhatADiscardFreesAtOnce`.
