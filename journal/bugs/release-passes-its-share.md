# A release filled a small node before it was refused

**Found by** an outside test of the clients, by a model.

**How it showed.** On a node of 256 MB, the release of a cube of 125,000 vertices went past its 90%. The node was full, and the served map's traffic got 429.

**Cause.** `Headroom` looked once a second, at what the nodes held already, and not at all in the hand-over. A tenth of a small node is less than a second's upload.

**Fix.** Every batch, also of the hand-over, is measured and taken from what the fullest node had to spare. Once that is used up, the loader looks
again before it sends, and counts the batch and those on their way.

**Cost.** A release encodes each tuple twice, and looks more often near the limit, where it may count a batch twice that has arrived and is not yet acknowledged.
Batches are taken to spread evenly over the partitions, so one node of several may still pass its share by part of four.

**Test.** `LoaderTest.batchesThatWouldFillANodeAreRefusedBeforeItHasThem`.
