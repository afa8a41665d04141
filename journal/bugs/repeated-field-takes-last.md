# `take T id=1 id=2` took the tuple with id 2

**Found by** an outside test of the clients, by a model.

**How it showed.** The command consumed a tuple that failed its first condition, and exited with 0.

**Cause.** picocli collects such pairs in a map, where the last wins.

**Fix.** The commands take a list, and refuse a repeated field with exit 2, as HTTP does with 400.

**Cost.** None.

**Test.** `JsonTest.aMatchThatCannotBeMeantTakesNothing`.

**On the way.** A map of our own that refused the second `put` did nothing: picocli replaces the field's map with its own.
