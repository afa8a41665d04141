# Tasks that wait for lost partitions stall others

**Found** by an outside check of other fixes, by a model.

**It showed** with two of five nodes dead and 30,000 tasks waiting for them. A task that needs only healthy partitions was not done in 60 s; 0.5.0 takes 0.4 s.

**Cause,** by reading. It came with [the room for loans](../room-for-loans.md). Each set of partitions has a round of its own, and each stuck round holds the spare for 2 s. A healthy round waits behind all of them.

**Tried.** Rounds that name a partition which has kept another waiting for 2 s were made to go last. The script still took over 60 s, perhaps because each leader learns of one lost partition at a time. That change was not kept.

**Fix.** A leader that finds no room pokes the partitions that its waiting rounds name, and starts none for a partition that has not answered for 1 s. The space's leaders on a node share the questions and `Answers`, so all learn of all lost partitions at once. The script's tasks now take about 1 s. No message changed.

**Considered.** Asking the map which nodes are down: it stands still if the control group is among what is lost. Judging by late grants: a healthy partition is also late while a key is held.

**Cost.** While room for loans is short, a node pokes each partition that is needed every 2 s, and a silent one four times a second. Rounds start up to 250 ms after their partition returns.

**Test.** `LargeLoansTest.roundsForLostPartitionsLeaveTheRoomToOthers`.
