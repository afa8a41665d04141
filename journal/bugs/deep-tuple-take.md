# A take of a deeply nested tuple got 500, and lost it

**Found by** an outside test of the code's assumptions, by a model.

**How it showed.** One of ten tuples nested 90 deep, within the limit of 100. A read got 500. So did a take, and all ten were gone.

**Cause.** The JSON library stops at 500 levels, and each of that tuple's levels was six of JSON's. The loss had the cause of
[take-lost-in-reply](take-lost-in-reply.md).

**Fix.** Writing JSON has no limit of its own, since the codec bounds a tuple's depth. A reply that fails consumes nothing.

**Cost.** None.

**Test.** `TakersThatLeaveTest.theDeepestTupleCanBeWritten`.
