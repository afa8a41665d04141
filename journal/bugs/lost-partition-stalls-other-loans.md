# Tasks that wait for lost partitions stall others

**Open. Found** by an outside check of other fixes, by a model.

**It shows** with two of five nodes dead and 30,000 tasks waiting for them. A task that needs only healthy partitions is not done in 60 s; 0.5.0 takes 0.4 s.

**Cause,** by reading. It came with [the room for loans](../room-for-loans.md). Each set of partitions has a round of its own, and each stuck round holds the spare for 2 s. A healthy round waits behind all of them.

**Tried.** Rounds that name a partition which has kept another waiting for 2 s were made to go last. The script still took over 60 s, perhaps because each leader learns of one lost partition at a time. That change was not kept. Asking the node which partitions lack a leader was not tried. The room for loans stays, since the crash that it ended took no fault.

**Test.** `tools/known-issues/lost-partition-stalls-other-loans.py`, which is expected to fail.
