# `approaches=curb` was ignored on a street that traffic had opened both ways

- **Found by** a check of the fixes for directions, by a model.
- **How it showed.** The car arrived with the door on the wrong side.
- **Cause.** The street counted as one-way, so both of its directions were admitted.
- **Fix.** It counts as two-way while its other direction is open.
- **Cost.** None.
- **Test.** `OsrmTest.theKerbCountsOnAOneWayStreetThatTrafficHasOpenedBothWays`.
