# `load --replace` ended the services

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** A service with 512 MB served 630,000 trips, and died of `OutOfMemoryError` when they were loaded again.
- **Cause.** It counted 600 KiB for a page, which was half the truth, and checked only the new edition. The old network, all fetched pages and the new network were in memory together.
- **Fix.** `EditionReader` fetches a few pages at a time and weighs each entry. Equal names and times become one object, and trips' ids are shared with the old edition. If the two do not fit together, the old one goes first and requests wait. If the new one does not fit alone, the old one goes on serving `stale=ok`, where it used to be dropped.
- **A miss.** The first version fetched eight pages at a time. The new test, whose ids have 1,000 characters, ended it on 144 MB, because the loader did not count text. It does now, and a service fetches fewer pages the less room it has.
- **Tests.** `TimetablesHeapTest.aTimetableThatFitsOnlyOnceIsReplaced` and `whatIsHeldIsWithinAFifthOfWhatIsCharged`, and `TimetablesRoomTest`.
- **Cost.** An edition that fits only alone is read twice, and stale requests wait for the second reading.
