# One tuple that a record could not hold blocked a queue

**Found by** an outside test of the clients, by a model.

**How it showed.** A worker with an older record was refused as `INVALID` with 22 fitting tuples left. With a stricter constructor, 400 of 400 leases were
refused, and none of the 40 good tuples behind the bad one was delivered.

**Cause.** One partition's "only such tuples" ended the whole call. A tuple that the constructor refused went back to the head of its queue, and the call threw.

**Fix.** The call goes on with a `Fit`: the record's count of fields, and what it has refused. Its peeks, takes and snapshots all pass over the same
tuples, so it waits like any take, and is refused only if a fresh snapshot has no other match. See [the design](../handing-over.md#the-takers-side).

**Cost.** A call that meets a refused tuple takes two more commits and a peek, and does so for each thousand. A call's lists are bounded, so past 50,000
it [goes on another way](take-gives-up-at-50000.md).

**Test.** `HandoversTest.takesAndLeasesPassOver…` and `aTakeThatRefusesARowEnds…`.

**Open.** A take with an idempotency key looks first, and then gets whatever is there. If its record refuses that, the tuple cannot go back: `HandoversTest.knownIssueAKeyedTake…`.
