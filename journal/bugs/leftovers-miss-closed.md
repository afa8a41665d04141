# Leftovers lacked closed added edges, and the weights beneath closures

**Found by** an outside test of Meridian, by a model.

**How it showed.** An added edge was closed at the switch, and vanished without a word. The list of traffic lacked it too.

**Cause.** Both compared the weight that routes see with the loaded one, and never read the closures.

**Fix.** Both read `EdgeState`, and the leftovers give the weight and then the closure. See [One reading of an edge](../one-reading-of-an-edge.md).

**Cost.** A closed edge may take two rows of the file. A speed of 0 is still written as `closed`: traffic rows have no other word for it.

**Test.** `ReleaseTest.leftoversHoldTheWeightsBeneathClosures`.
