# A taker that was cut off for over five minutes lost its tuple

- **Found by** an outside test of the core on real processes, by a model.
- **It showed** when a take's reply was lost, the take ended as `Unknown`, and the client heard nothing for 330 s more. Afterwards one of two jobs was gone.
- **Cause.** Asking for a take's outcome, and returning tuples, were retried like any change: for five minutes, since a partition forgets its replies after eleven.
- **Fix.** Both are now sent until they are answered. When a [handover](../handing-over.md) lapses, its partition keeps the take's reply for an hour, and a receipt with the last
  return that it has had (`verbs.Returns`). A return whose id may have been forgotten counts only if the handover is open or the receipt lacks it, so none counts twice.
- **Cost.** A taker that dies in mid-take leaves its reply and a small row for an hour, where the reply went after eleven minutes.
- **Tests.** `HandoversTest.aTakeWhoseReplyIsLostGivesBackAfterACutThatOutlastsOtherReplies` and `heldTuplesGoBackOnceAfterSuchACut`.
- **Left.** After an hour the taker counts as dead (`HandoversTest.knownIssueACancelledTake…`). Time in which the partition has no leader is not counted. Without a limit, dead takers would fill a space.
