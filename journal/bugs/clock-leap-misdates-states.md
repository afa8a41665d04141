# A leap of the follower's clock misdated all later states

**Found by** a model that read the code, and was shown by an outside tester of 0.7.0, a model.

**How it showed.** After the clock had been an hour ahead for 3 s, `--at` gave 10 of 66 rows. A leap of a week would have deleted all but the last chain.

**Cause.** States were dated by one clock, never before the last, and `--keep` counted from those dates.

**The fix.** See [dating states](../dating-states.md).

**Test.** `DatedStatesTest.oneClockMayLeapEitherWay...` and `aBriefLeapOfAllClocks...`.

**Cost.** A call to each of five nodes every 5 s.
