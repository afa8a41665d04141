# A keyed take consumed a tuple that its record refused

- **Known as** a row of 0.6.0's known issues. The take looked at the next match, found that it fitted, and then took whichever was there by then.
- **Why it had been left.** Takers that name their tuples [starved each other](keyed-takes-name-their-tuples.md), and most records with checks are the program's own.
- **Fix.** Such a take always names what it saw, unless its constructors have the deployed record's code, which the leader has run already. `RecordChecks` compares instructions and not files, so a copy in another package or from another build counts too.
  That answer holds for one revision, which the take names. A take that misses names four times as many tuples, up to 1,000.
- **Left.** Takers that name their tuples [still slow each other](keyed-takes-name-their-tuples.md), and those with checks of their own are now among them.
- **Considered.** Letting a keyed take give back what it refuses. The partition could allow that if no other attempt has had the reply, but reads would have missed the row meanwhile.
- **Cost.** The first keyed take of such a record fetches the jar. Later ones save the read that they used to make. Stricter records take turns in an ordered take.
- **Tests.** `HandoversTest.aKeyedTakeLeavesARowThatChangedToOneThatItRefuses`, which asserted the opposite before, `ManyTakersTest` and `RecordChecksTest`.
