# A merged tuple fired at its earlier priority

**Found by** an outside test of the core, by a model.

**How it showed.** Jobs of cost 1 and 5 waited, and a merge raised the first to 9. It still fired first.

**Cause.** The task from before the merge stayed on the agenda, and `Matcher.isCurrent` compared its time, guard and stage, but
not its priority.

**Fix.** It compares the priority too.

**Cost.** One more call of the priority's function for each task of a merged bag.

**Test.** `PostponedTest.aMergedTupleHasThePriorityOfWhatItIsNow`.
