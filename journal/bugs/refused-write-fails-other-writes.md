# One forbidden tuple failed other callers' writes

**Found by** an outside tester of 0.7.0, a model, in three forms.

**How it showed.** Beside one caller whose tuples `refuseWrites` forbade, 1,272 of 9,733 sound writes got 403. A batch of completions with such an output was saved in part. One such record stopped `kafka in` at every start.

**Cause.** Only leaders asked the test, each for the whole request that it got. A client joins its callers' writes, and split a request only if that was refused as invalid.

**Fix.** A client asks the test wherever it runs the constructor: for a write, a batch of completions, a connector's record and the `write` command's first pass. It refuses only what the deployed program forbids too, and a keyed repeat still gets its first result.
A client with an older program leaves it to the leader, so a request that is refused as forbidden is now split too. It is halved, where each turn used to go alone.

We kept the status 403 of 0.7.0 for writes. To call it invalid would have saved a few lines, and changed what callers see.

**Left.** A client whose program is older than the refusal can still save the other partitions' parts of that one write, and is told so.

**Test.** `GuardedBagsTest`. In the first script none of 3,691 sound writes failed.

**Cost.** A client decodes and tests each tuple of a guarded bag.
