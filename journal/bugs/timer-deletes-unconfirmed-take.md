# A timer deleted tuples that no taker had confirmed

- **Known as** four rows of 0.6.0's known issues: a dead taker, a dead node with HTTP callers, a cancelled take that was cut off for over an hour, and a deploy that a dead taker's row held up.
- **Cause.** A lapsed take was kept only as a reply, for an hour, and nobody could see it. Since its rows might come back, a deploy had to judge them.
- **Fix.** [They are listed](../tuples-in-doubt.md) until someone settles them, and are placed only when they go back.
- **A wrong guess.** The first plan covered only takes without idempotency keys. A keyed take that nobody repeats lost its tuples just the same, after eleven minutes.
- **Tests.** `TuplesInDoubtTest`, `HandoversTest.aCancelledTakeGivesBackAfterACutOfOverAnHour`, and `LateReturnsAcrossDeploysTest`. The last two asserted the opposite on 0.6.0.
