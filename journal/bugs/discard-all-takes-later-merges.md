# "discard all" removed a merged bag's tuples that were parked during the call

- **Found by** a model that read the project's own records.
- **How it showed.** Tuples that were written while 100,000 others were being discarded went with them.
- **Cause.** Later pages spare a plain bag's tuples by their row numbers. A merged bag's rows have no age.
- **Fix.** From the first page on, `ParkedSince` notes what the bag parks, and later pages leave it. That includes an old tuple into which a new one was merged.
- **Considered.** A number in each stored failure would outlive the leader, but needs level 6.
- **Cost.** If the leader changes between two pages of a merged bag, the call ends as partly made, and must be repeated. A page has up to 4,096 tasks.
- **Test.** `UnparkingAcrossDeploysTest.aMergedBagKeepsWhatItParksBetweenThePagesOfADiscard`.
