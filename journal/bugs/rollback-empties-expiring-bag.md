# A rollback to a bag's shorter expiry deleted its tuples unasked

- **Found by** an outside tester of 0.7.0, a model, which used the product from the manual.
- **How it showed.** A rollback from 30 days to 5 s deleted 500 receipts and exited with 0. The same rollback of a table was refused.
- **Cause.** A bag's expiry is an ordinary timed rule, and the guard compared only tables' expiries.
- **Fix.** The guard also counts the tuples of each bag whose expiry is new or shorter. A held partition now tells the age of every tuple, also where no timer had noted one.
- **Test.** `ExpiryGuardTest.itCountsABagsOldTuples`.
- **Cost.** Such a bag is read whole while the space is held, since ages grow in tuples that do not change. A leader of 0.7.0 tells no age for a bag without a timer, and its tuples then count as due.
