# A call asked for only one silent node's successor

**Found** by `FailoverTest.writesResumeWithinHalfASecond`, once a change to load reports had shifted its timing. It was not seen on real processes.

**It showed** as a write that took 541 ms. The client was redirected to a leader that it remembered as dead, asked for that one's successor, and meanwhile tried a node that had just died.

**Cause.** A call kept one such question open at a time, so it sat out the second node's whole silence.

**Fix.** It keeps one for each silent node.

**Cost.** One more small call to each replica, in that case only.

**Test.** The one that found it, unchanged.
