# One request of origins stopped all lookups

**Found by** an outside test of Meridian, by a model.

**How it showed.** 90,000 sets with members in one cell got 200. Their task passed its 5 s and was parked, and every lookup got 503.

**Cause.** `Draft.setMembers` looked at all of a cell's edges for each set. And nothing bounded sets.

**Fix.** A draft knows each source's members. Sets are [judged by room](../pricing-in-bytes.md) as edges are, so a request that would make a cell
too large for a task gets 413.

**Cost.** A request of origins reads the cells above its sets' members, and asks each node for its status.
A cell with thousands of sets is no longer eliminated in vectors; what that costs in speed was not measured.

**Test.** `RoomTest.setsInOneCellAreTakenUntilItWouldBeTooLargeForATask`, and `GrowthTest`.
