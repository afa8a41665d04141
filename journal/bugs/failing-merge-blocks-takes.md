# A new merge that failed could leave a partition serving nobody

**Found by** a model that read [the regrouping in batches](new-merge-kills-nodes.md) against the promise that a full node gives up tuples. Its manual named the case.

**How it showed.** A node of 64 MB held 500,000 small tuples, and a deploy gave their bag a merge that throws. The revision was saved, the errors filled the node, and a take
of another type got 503.

**Cause.** Each failed merge parks a tuple, which takes about twice a small tuple's room. The partition has no engine until the last tuple has arrived again.

**Fix.** The deploy already reads the whole bag while the space is held. It now also runs the merge on it (`MergeTrial`), by the code that nodes use (`Merges`), and is refused
if the errors and results would pass a node's room for tuples (`MergeRoom`). The regrouping keeps whole errors only while those take a small part of that room.

**Cost.** The merge runs once more while the space is held. The trial keeps 512 KiB of a key's rows, and takes the key's other tuples to fail as often as those.
Errors are cut short sooner; a retry gives them whole.

The room was at first only checked; it is [now reserved](regrouping-waits-for-room.md).

**Test.** `FullSpaceTest.aNewMergeWhoseErrorsWouldNotFitIsRefusedAndTheSpaceGivesTuplesUp` and `oneWhoseErrorsFitOnlyIfCutShortParksThemAll`.

**On the way.** Serving takes from a half regrouped bag would not help where that bag is all there is, since parked tuples cannot be taken; discards and rollbacks need phases, and so versions of it.
Letting failed arrivals pass unparked takes no room, but hides the failure. Refusing by the worst case would refuse a sound merge on the full space that needs it most.
