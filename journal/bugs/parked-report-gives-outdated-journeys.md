# A parked message was ignored by fresh journeys

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** On a node of 256 MB, a message of 70,000 entities was acknowledged and its task parked for its memory. Journeys named that run, without its delays. Status and metrics showed no failure.
- **Cause.** One task decoded the whole message. The timetables had their own path beside the maps', and it never asked for a run's parked tasks.
- **Fix.** Each run carries a `TransitHealth`. With failed tasks, journeys and messages get 503, and status and metrics count them. After `cluster finalize`, a large message travels in pieces, so its tasks are small; later messages are parked behind a failed one, so a retry keeps their order; and a bucket's share cannot be discarded. [The design](../a-family-of-spaces.md) has the options.
- **Test.** `TimetableFaultsTest.aFailedMessageStopsJourneysAndIsNotRetriedOverLaterOnes` and `aLargeMessageIsStoredInPiecesAndShowsWhole`.
- **Cost.** One more small task for each message, and a write for each further 20,000 entities and calls.
