# A feed in which no trip runs loaded without a word

- **Who found it.** An outside tester of 0.7.0, a model.
- **How it showed.** A `service_id` differed in letter case between two calendars, and the city had no journeys.
- **Cause.** The loader never asked whether a service has a day.
- **Fix.** It names the trips that never run, and refuses a feed of only such, which must not replace a sound one.
- **Test.** `GtfsFeedTest.tripsThatNeverRunAreNamedAndAFeedOfOnlySuchIsRefused`.
- **Cost.** None.
