# After a rollback from tiers, a lease's outputs were refused for good

**Found** by an outside test of spaces in runs, by a model.

**It showed** after a deploy of `inTiersInPlace` and a rollback. A completion that the same program had accepted before got 400, because its output lay in an earlier tier.

**Cause.** The partition and the client judged outputs by the tiers alone, which stay after a rollback.

**Fix.** Under a program that leaves the tiers out, both allow any tier. The run that admits the completion may still be apart, if it was open at the rollback or the tiers
have come back. Its backward outputs are then [carried over to a joint run](rollback-from-tiers.md).

**Cost.** That of carrying over.

**Test.** `GainedTiersTest.afterARollbackALeasesOutputsMayGoToAnEarlierTier`, for each of those three cases.
