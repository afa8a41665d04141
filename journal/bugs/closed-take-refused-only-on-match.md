# A writer's forbidden take was refused only once something matched

- **Found by** a check of an earlier fix, by a model.
- **How it showed.** Under `@OpenToWriters`, a `write` token's take from an empty bag said that nothing matched.
- **Cause.** The search for a match is a read, so no leader saw a take.
- **Fix.** The client checks the limit, against the deployed program, as it does for a write. A take with an idempotency key is checked only once it has found nothing, since a repeat must still get what it took before the limit came.
- **Cost.** A refused take fetches the map first.
- **Test.** `DoorsTest`.
