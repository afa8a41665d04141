# In a lagging tier, an expiry overtook writes for later runs

- **Found by** an outside tester of 0.7.0, a model, by reading and with its own checker: 305 of 8,694 renewals in later tiers, and none elsewhere.
- **How it showed.** Ten sessions were renewed and ten removed while a run was open, 1.5 s before they were due. All twenty reached the bag of ended sessions.
- **Cause and fix.** As for [the same find by another tester](expiry-passes-confirmed-write.md). This one added that the write may be for a later run than the tier's next, so filing behind that run's writes would not have been enough. The leader asks the coordinator, as it does for a write.
- **Test.** `ExpiryOrderTest.itWaitsForWritesAndRemovals`, with either tier held up.
- **Cost.** The same.
