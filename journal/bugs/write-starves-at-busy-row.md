# A call lost its place in a hot row's line every 5 s

**Found** by a new tester of the fix, a model.

**Symptom.** With 56 to 72 partitions at one row, 5 of 8 reads got 503, where 0.7.0 served all. No release had this.

**Cause.** The fix that takes abandoned calls out of a key's line took wanted ones out too.

**Fix.** A wanted call stays while its lines move. A line of over 10 s still starves it, since its client then sends a new copy. Letting calls on one key go ahead of the rounds should end that, and has not been tried.

**Test.** `AbandonedCallsTest`.
