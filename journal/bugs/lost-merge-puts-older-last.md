# A bag that lost its merge put an older parked arrival last

**Found** by an outside test of the fix for [the opposite fault](lost-merge-reverses-order.md), by a model. No release has it.

**It showed** when a merge threw on step 2, step 1 was taken, and step 3 was written. Without the merge, takes gave 3 and then 2.

**Cause.** That fix took every parked arrival to be younger than the waiting tuple. Nothing stored said which came first.

**Fix.** When a tuple starts to wait at a key with parked arrivals, `ParkedArrivals` gives those a time of arrival, and it a later one.
A retry keeps that time, as backups and cancelled takes already did. Regrouping goes by it.

**Not taken.** Moving older arrivals to other rows, which would change their ids. A mark in the failure, which needs a search of all at each take.

**Cost.** About 130 look-ups when a tuple starts to wait at such a key, and a timer there may be a millisecond late for each. While any is dated, its partition logs its clock each second.
No format changed. Arrivals that an earlier release had parked before the waiting tuple came have no time, and still go after it.

**Test.** `ParkedArrivalsTest.alsoThoseThatAreOlderThanTheWaitingOne`, and the three cases after it.
