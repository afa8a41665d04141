# `restore --at` accepted instants that it had no state for

**Found by** an outside tester of 0.7.0, a model, and a model that read the manual.

**How it showed.** An instant nine hours ahead gave the newest state, with the damage that was to be undone. One in a follower's long outage gave the state from before it.

**Cause.** Any state that was not later counted as an answer.

**The fix.** Both are refused. For a gap the refusal names the states on either side. An instant after the newest state, or in a stall that steps bridge, is served, with a notice if the state is over 65 s older.

**Test.** `DatedStatesTest.anInstantInAGapOrInTheFutureIsRefused`.

**Cost.** None. The changes in a gap are still not kept, since the nodes have dropped them.
