# A count ended a node while tasks added to large merged tuples

- **Found by** a model, as what [merges that span several entries](../owed-merges.md) had left.
- **How it showed.** A node of 256 MB held 820 merged tuples of 100 kB. Tasks on another partition added a letter to each, and a client counted them. Now and then the node ran out of memory.
- **Cause.** The first read of a version merges its late chunks into the state at the cut. That made a third copy of every tuple, beside the old and the live one, and charged for them only at the end.
- **Fix.** `LateGrowth` charges the version after every 64 KiB, and has old states give way in their usual order. If that takes this version, the work ends and the read is refused. The client then tries other replicas and newer versions.
- **Considered.** Sharing the results with the live store: tasks soon replace those again. Freeing the old rows as they are merged: older versions share them, and a replica that cannot repeat a merge could not go back.
- **Cost.** A version that grows by less pays one comparison for each late tuple. A read whose copies pass half of the node's reserve used to succeed if the heap happened to hold them. It now needs a newer version, and gets `EXPIRED` after four.
- **Test.** `LateMergesTest.mergesWhoseResultsHaveNoRoomStopInTime` and `anOlderVersionGivesWayToThem`.
- **On real nodes** the bug shows only by chance. It ended the old node in one of two first runs. On a crowded machine, neither build died in the later runs and variants, about a dozen of each, so those prove little. No count was wrong or got `EXPIRED`.
