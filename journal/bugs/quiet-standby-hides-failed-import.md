# A quiet standby hid a failed import until its promotion

**Found by** a new tester, a model.

**How it showed.** Through an outage of its cluster of 330 s it reported a low lag. At `promote` it ended with the old error, and dropped the only copy.

**Cause.** An import's result was looked at only when eight later parts pushed it out, and a state counted as sent once its parts were handed over.

**The fix.** The standby awaits all parts of a state before it reports that state or reads on, and [outlasts their failures](standby-ends-at-full-node.md).

**Test.** `StandbyTest.afterALongOutageOfItsCluster...`.

**Cost.** The next fetch no longer overlaps the last parts of a state.
