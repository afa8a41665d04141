# A round that changed a large row in place ended nodes

**Found** by an outside test of the engine, by a model.

**It showed** with 5,000 samples for a histogram of 400 KB on another partition. One leader after another ran out of memory.

**Cause.** In a round such a change is a whole copy of the row. The loan kept every copy until the release, and the round's bound counted none.

**Fix.** The loan encodes each change at once, as a patch. The bound counts the whole row, since a watch at the owner gets it whole for each, and 32 bytes more for every tuple.

**Cost.** A round has about ten tasks on such a row, as with `get` and `set`.

**Test.** `RoundBoundsTest.aRowThatIsChangedInPlaceCountsWhole` and `aTinyTupleCountsForMoreThanItsBytes`.
