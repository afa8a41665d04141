# A deploy that shortened a bag's expiry stopped the space

**Found by** a new tester of 0.8.0, a model. No release had this.

**How it showed.** With four million young tuples in the bag, no write was saved for 7.5 s.

**Cause.** [The guard](../../docs/model.md#rows-that-expire) needs the tuples' ages, which only a held space tells, and exported them all inside that hold.

**Fix.** Each leader counts its old tuples itself, from their dates and from the marks that date a plain bag's rows. The request is of level 8, so an unfinalized cluster still reads the bag.
To ask only for the oldest tuple would have left the refusal, with its count, as slow as before.

**Result.** The same script saw 1.6 s without a write, once, on a crowded machine.

**Test.** `ExpiryGuardTest.itDoesNotReadABag...`.
