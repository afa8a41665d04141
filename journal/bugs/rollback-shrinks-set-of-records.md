# A set lost the records that differed only in a newer field

**Found by** an outside test of the engine, by a model.

**How it showed.** A cart held three shirts that differed only in an added `size`. After a rollback a read showed one shirt, and a rule billed 100 for 300.

**Cause.** The codec read the three records, now equal, into one set without counting them. An older client did the same without any rollback.

**Fix.** No writer stores two elements with equal bytes, so the codec takes such a pair as proof of a missing field, and fails. The task is parked, and a reader gets an error.

**Cost.** The older program cannot read such a tuple at all.

**Test.** `RolledBackValuesTest.aSetIsReadWholeOrNotAtAll`.

**On the way.** Failing whenever a set shrinks would also make tuples unreadable whose records have got a coarser `equals`.
A merge cuts its result short to see whether it reads the same, and had to learn that this can now fail: `aMergeOfOlderTuplesMayMakeSuchASet`.
