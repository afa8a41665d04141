# A bag that lost its merge put parked arrivals ahead of the older tuple

**Found** by an outside test of runs and upgrades, by a model.

**It showed** when a merge threw on step 2, and the bag was deployed again without it. Two takes gave 2, then 1.

**Cause.** An arrival whose merge fails is parked in a row from `Long.MIN_VALUE` up, and `Regrouping` numbered the tuples anew by row.

**Fix.** It takes the waiting tuples first and then the parked arrivals. The program that gave the rows is gone by then, and its rows may be
as low, so an arrival is known by its failure or by its row's being one of the partition's numbers. That was [wrong for older arrivals](lost-merge-puts-older-last.md).

**Cost.** A second pass over the bag, at a deploy that adds or removes its merge. No format changed.

**Test.** `ParkedArrivalsTest.whenTheBagLosesItsMerge`, with rows of 0, -1 and near the lowest.
