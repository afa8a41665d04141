# A deploy's hold served a take and refused its return

**Found** by a test of the core on real processes, by a model.

**It showed** after `deploy` was killed in its hold, which then lasts 10 s. A row of 1000 that a record refused, and to which a task added 1, ended as 1.
A job whose taker called `close()` was gone.

**Cause.** A hold lets no tuple enter, since the deploy must judge them all. That included returns, so [the handover](../handing-over.md) ran out.

**Fix.** A return is accepted while its handover is open. That alone would let a tuple be away during the check, and so go unjudged.
So the check waits at each partition until no handover is open, and a hold begins no new one.

**Cost.** Takes without a key now wait through a hold, as writes and leases do. A taker that dies can prolong a hold by 3 s.

**Tests.** `TuplesAwayTest.aTakeThatIsCancelledInAHoldConsumesNothing` and `aRowThatIsAwayAsAHoldBeginsGoesBackAndIsJudged`.
