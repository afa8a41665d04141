# A repair that was judged to fit was parked for its memory

**Found** by a model, at first only on changed builds. An unchanged one shows it on a node of 128 MB, with a grid of 62,500 vertices and the most far edges that its service takes.

**It showed** as a parked `repair cell`, after which every lookup got 503. In an earlier try the node ran out of memory instead.

**Cause.** `CellSize.taskBytes` counted each of a cell's times once. A rebuild has them in its worksheet, in the results of its matrices and in the rows that it stores.
It also sends its clique, keeps the old weights and shape decoded, and stores its children's new cliques. On three grids the estimate was 0.64 to 0.70 of what the task can be seen to hold.

**Fix.** The estimate counts those copies, and is now 1.5 to 1.7 times that figure, which itself leaves out the draft and the old rows.

**Cost.** Where a task's memory is the limit, fewer edges pass in one request: 342 in place of 1,048 on that node. Their run then finished, as did that of 428 on a node of 160 MB.

**Test.** `GrowthTest.aRebuildHoldsNoMoreThanWasForeseen`.
