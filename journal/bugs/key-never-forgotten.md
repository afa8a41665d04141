# A quiet space never forgot a key

- **Found by** an outside test of the clients, by a model.
- **It showed** when a nightly job used its key again a day later. The write was acknowledged and not stored.
- **Cause.** A reply counted until it was swept, and only other writes caused a sweep.
- **Fix.** A reply counts by its age at the time of the call, and [sweeps need no traffic](replies-never-swept.md). [Repeats and stale requests](../repeats-and-stale-requests.md) has the design, what was rejected, and the cost.
- **Test.** `RepeatsTest.aQuietSpaceForgetsAKeyAndThenRemembersItsNewUse`.
