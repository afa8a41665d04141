# An expiry whose function looped stopped its partitions

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** The function looped for 100 of 1,000 rows. No write was saved for two minutes, `pause` failed, and status said healthy.
- **Cause.** One step converted up to 1,024 rows, each with its own 5 s, and the next walk repeated the failed ones.
- **Fix.** A slow row ends its batch. A failed row is remembered, and tried again after a pause that doubles from a minute and is at least a thousand times what it took. After 50 ms of failures the whole expiry rests, for 20 s after a loop. A run gives an expiry a second at most.
- **Test.** `ExpiryLimitsTest`.
- **Cost.** Sound rows behind looping ones are up to 25 s later for each. A node remembers as many failed rows of a table as fit in one queue's bytes, and tries the rest in each walk, within a quarter of a core.
