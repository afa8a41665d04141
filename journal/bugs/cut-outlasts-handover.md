# A refused take lost its row while a cut kept the reply

**Found** by a test of the core on real processes, by a model. It was new since 0.3.0: two fixes met.

**It showed** with no fault. One partition ran tasks of 2.5 s, and somebody counted. At another, 100 rows of 1000 were taken by a record that refused them,
and then got 1. Up to 19 ended as 1.

**Cause.** [A cut](../a-cut-waits-for-all.md) keeps a leader's answers, for up to 16 s after slow cuts. The 3 s of [a handover](../handing-over.md) ran from the take.
So it ended before its reply had left, a task filled the empty slot, and the return gave way.

**Fix.** No handover runs out while a cut holds up any client, and all start afresh afterwards. Stopping only those whose first reply is kept would
miss a taker that asks again for a reply that was lost. A turn also begins by the running clock, so a batch's long task no longer uses one up.

**Cost.** A taker that dies holds things up for as long as the cut keeps answers, and then for 3 s. With a merge, the cut itself waits for that taker, so it lasts until it is torn:
a second, or up to 16 s just after slow cuts.

**Test.** `CutsTest.aHandoverDoesNotRunOutWhileACutKeepsItsReply`.
