# In runs, an older client's waiting write stopped other callers' writes

**Found by** a model that tested 0.8.0 before its release. [Another fix](confirmed-write-is-parked.md) had caused it.

**How it showed.** While a run was held up, one HTTP caller wrote rows without an added field. Another's writes to an unrelated table took 8 s, and got 503.

**Cause.** The leader holds such a write until its run begins. A node's callers share one request at a time for each partition, and the held write occupied it.

**Fix.** The client asks the leader's own question, `Schema.rulesMaySpoil`, and moves such a write to a second lane. A later change follows it there if it shares a key or a call with anything in that lane, or if its keys are not known.
Nothing moves while an earlier change at one of its keys is under way in the first lane.

Both lanes use one session, whose requests say that the client is done below the oldest one under way. After a request has ended as unknown, its lane waits for the other's request to end.
So the next request at those keys still keeps the lost one from applying late. No bytes change.

| Option | Verdict |
|---|---|
| Undo the other fix | Confirmed writes would be parked again, which is worse. |
| A session for each lane | A write that ended as unknown in one could apply after a later write in the other. |
| A lane for each table | Order at a key holds across types. |
| The leader names what it holds | It would also mend `held-write-fails-other-writes`, but see [the open bugs](../open-bugs.md). |
| **The client foresees the wait** | Built. |

**Test.** `OlderWritersTest.aWriteThatWaitsForItsRunHoldsUpOnlyItsOwnKey`, and `writesThatWaitForARunKeepTheOrderAtTheirKeys` with random writes and cuts. In the tester's script all 38 other writes were saved within 0.1 s.

**Cost.** In a space with runs and a grown table, a client keeps each tuple's key until it is saved. Other spaces keep none. Not timed.

**Left.** A client cannot foresee that a task holds a key, so `held-write-fails-other-writes` stays. Nor can a Java client with the older program foresee this wait, so its own later writes to the partition wait too.
