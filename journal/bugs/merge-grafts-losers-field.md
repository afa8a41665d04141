# A merge's result was overwritten in an added field

**Found by** a test of this round's fixes on real processes, by a model.

**How it showed.** A merge kept the cheaper offer, Ann's, and it was stored with Bob's account. A debt of 100 that was paid in full
stayed 100.

**Cause.** The first fix of [merge-erases-added-field](merge-erases-added-field.md) took a result that equalled a left-out field's
default for unwritten, and put the other side's value there.

**Fix.** A result is stored as it is, or the arrival is parked. It is parked if the result has the default of a field that it left
out, in place of a waiting value. If the waiting tuple is the one that lacks the field, nothing stored is at risk, and the result stands.

One case inherits, as in 0.3.0: a merge that returns the arrival, and does so again with the sides swapped, replaces the tuple as a
write replaces a row. A merge that picks a winner gives it nothing of the loser's, also after a rollback.

**Cost.** An older writer's arrival is parked even where the merge computed the default on purpose, as with the paid debt. So is one
that wins by a comparison, which 0.3.0 completed from the loser. Ties were [mended later](merge-tie-grafts-field.md).

**Test.** `OldBytesTest.theWinnerOfAMergeGetsNoFieldOfTheLoser` and `aComputedFieldIsNotOverwrittenWhenItEqualsTheDefault`.

**On the way.** Running the merge again with the field filled in cannot tell a copy from a computation: the debt then comes out as
100, just as a copy would.
