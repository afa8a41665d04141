# "Retry all" missed the types of a deploy that its node had not heard of

- **Found by** an outside test of suspected faults, by a model.
- **How it showed.** A node that had been cut off answered `{"retried":5}`, and five tasks of a new bag stayed parked.
- **Cause.** The client listed the bags from its own map.
- **Fix.** It also asks each leader which types have parked tasks (`Unparking`). Refusing an older revision was considered, but pausing a rule makes one too, and a leader of 0.5.0 would not refuse.
- **Cost.** One more call to each partition, and one for each type that has tasks there.
- **Test.** `UnparkingAcrossDeploysTest`.
