# A take whose JSON outgrew the heap lost its tuples

**Found by** an outside test of overload, by a model.

**How it showed.** Tuples of 4 KB were 90 KB as JSON. A take of a thousand at a node of 256 MB got 400, and 971 tuples were gone.

**Cause.** Only the stored bytes were bounded, and the JSON was built whole after the take was final.

**Fix.** The reply holds as many tuples as fit a 64th of the heap, and at least one. The others go back, as all do if it cannot be built: the
[handover](../handing-over.md) ends only once it is sent. A take under a key must give every repeat the same reply, so it asks for an eighth of a page's stored
bytes, and a failure is `outcome_unknown`, not 400.

**Cost.** The JSON of a take of many tuples is made twice, and a large take gets fewer tuples. Not measured.

**Test.** `TakersThatLeaveTest.aReplyHoldsTheTuplesThatFit…` and `aTupleThatCannotBeWrittenStays`.
