# A retry of a parked write undid a later one

**Found** by the authors of 0.7.0, as a lead. A test even relied on it. **Kind:** loss.
In a space with runs, a write that leaves out added fields is parked if a rule has made it unfit meanwhile. "Retry all" later stored it over a newer confirmed write, or brought a removed row back. The list did not show that.

**Fix.** A parked write leaves the same note at its row as a tuple in doubt does. A client's write of the row deletes the note, and so does any removal. Without it the write stays parked, and its error says why. Backups carry that error.
A rule's change of the row does not count, since that is one of the two things that can make the write fit again. A write that 0.7.0 has parked has no note, so it cannot be retried; the error says what to do.

A digest of the row in the parked write would also see rules' changes. It would be a new stored form, and so protect nobody before `cluster finalize`.

**Test.** `JoinedRowsTest.aRetryUndoesNoLaterWriteOrRemoval`.

**Cost.** In runs, one look-up for each request that writes, and one more for each tuple while any write is parked.
