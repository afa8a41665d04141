# A returned tuple kept its age and its place

**Found** by an outside tester of 0.7.0, a model. **Kind:** loss. An offer that lasts 8 s was returned after that time, and was deleted at once. A charge in a bag that is leased in order came back ahead of a leased one, and voided that lease.

**Cause.** Late returns used the code that undoes a take, which restores the row's number, the time of arrival and the count of deliveries.

**Fix.** `Engine.returnLate` gives the tuple what a write would get. A merged row that is there keeps its own age, as it does under a write. A return also waits for the older triggers at its key, as a write does. Operators' and takers' returns now share one function, `LateReturns.make`.

**Test.** `LateReturnsTest.itHasItsWholeLifeAheadAndComesLastAtItsKey` failed in all four cases.

**Cost.** None.
