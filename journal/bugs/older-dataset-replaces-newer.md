# An older dataset replaced a newer one

- **Who found it.** An outside tester of 0.7.0, a model.
- **How it showed.** A trip that had been cancelled ran again, when a dataset from a minute earlier arrived.
- **Cause.** Messages applied in the order of arrival, [so that a wrong clock could not silence a feed](../timetables.md).
- **Fix.** The rules keep each feed's newest full timestamp, and pass over an older one. That timestamp is capped at its arrival, so a fast clock holds nothing off, and it counts only for the dataset's `ttl`, so a clock that is set back heals. A service that knows of it lists the entities as rejected. An equal timestamp still renews: a producer that has frozen looks just like one that repeats a cancellation, and dropping that would offer a ride that does not exist.
- **Test.** `LiveReportsTest.theNewestOfShuffledDatasetsCounts` and `aWrongClockDoesNotSilenceItsFeed`.
- **Cost.** It waits for finalize. A dataset that comes within a run of a newer one can be told "accepted", and is then replaced at once. A replay of old data needs another feed's name, or no timestamp.
