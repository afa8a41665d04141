# A stale client discarded the tasks of a `neverDiscard` bag

- **Found by** an outside test of suspected faults, by a model.
- **How it showed.** A deploy added `neverDiscard`. A Java client with its own copy of the older program discarded all ten parked payments, and so did a node that had been cut off during the deploy.
- **Cause.** Only the client checked, against whatever program it had.
- **Fix.** The leader refuses, by the program that it runs. The client first judges by the deployed program, so that a refused "discard all" changes nothing. [The design](../checks-at-every-door.md) has the options.
- **Cost.** A discard makes one more round of calls, and a client with its own copy downloads the program.
- **On the way.** A first version always listed the tasks first. `InOrderTest` showed that the discard then reached tuples written well after its call began.
- **Test.** `DoorsTest` tries each credential with stale copies, HTTP, the command and raw requests. `UnparkingAcrossDeploysTest` has the client that missed a deploy.
