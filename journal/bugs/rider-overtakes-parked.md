# A task took a tuple from behind a parked one

**Found** by an outside test of the fix for [emit-order](emit-order.md), by a model. No release has it, except for a bag that is read with `all`.

**It showed** with an `inOrder()` bag on another partition, whose first tuple was parked. One task of a round emitted a second tuple there, and the next took it.

**Cause.** A tuple that rode in the release entered the round's loan, which knew nothing of the parked one. Nor did it have
older tuples that were still on the channel, so it passed those too.

**Fix.** [Nothing rides](../returning-lent-rows.md#emits-go-ahead-of-the-release). The round sees only what it adds to a bag that it has whole, and
that grant now says which tuples are parked.

**Cost.** A task that wants such a tuple needs one more round.

**Test.** `RoundOutputsTest.aTaskOfTheRoundTakesNoneThatMustStayBehindAParkedOne`, and the two cases after it.
