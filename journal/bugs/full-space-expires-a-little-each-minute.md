# In a full space an expiry moved a few rows each minute

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** 94% of 4,660 overdue rows were left after 115 s, although a rule emptied their bag at once.
- **Cause.** A step skipped the rows that found no room, and the walk had already passed them.
- **Fix.** The expiry stops at the first row without room, and goes on there. A run cannot wait for room, so it drops the rest of its lists. The walk then goes back, and files twice as many rows as that run took.
- **Test.** `ExpiryLimitsTest.aFullSpaceGoesOnAsSoonAsItsBagIsEmpty`.
- **Cost.** None known.
