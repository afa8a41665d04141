# A take with an idempotency key brought more than its node could write

- **Found by** a model's check of [the fixes for dense tuples](../measuring-what-a-request-takes.md).
- **How it showed.** Tuples of 1 kB were 400 kB as JSON. A keyed take of many ended as `outcome_unknown` at every repeat.
- **Cause.** Such a take cannot give tuples back, so it asked for an eighth of a page, whatever the type.
- **Fix.** `TextDensity` finds from a type's names how much JSON one stored byte can stand for, and the take asks for that much less.
- **Considered.** Looking at the tuples first, which costs each keyed take a round trip.
- **Cost.** Shorter batches for types with long or deeply nested names.
- **Test.** `WordyTakesTest`.
- **Left until 0.7.0.** One tuple that alone was too much was still taken, and deleted with its reply after eleven minutes. Such a tuple is larger than the take asks for, so the partition already answered `TooLarge`.
  Only then does the server now read it and make its reply once, which costs other takes nothing. If a denser tuple takes its place, or the room goes meanwhile, that one is [in doubt](../tuples-in-doubt.md), and a repeat gets it.
