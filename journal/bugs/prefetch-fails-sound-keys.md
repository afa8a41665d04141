# One row that a record refuses failed a mirror's reads of other keys

**Found by** an outside test of the clients, by a model.

**How it showed.** A client's enum lacked a constant that car 2 had. After a prefetch of cars 1 and 2, a read of car 1 threw the codec's own exception.

**Cause.** The keys of a fetch were decoded in one loop, whose failure went to all of them.

**Fix.** Each key fails alone, as `INVALID`, with the words that `Space.read` uses. A constructor's failed assertion counts as a refusal too, also in a pushed row.

**Cost.** None.

**Test.** `MirrorKeysTest.aRowThatItsRecordRefusesFailsNoOtherKeyOfAPrefetch`.
