# An empty space stayed full for good

- **Found by** an outside test of overload, by a model.
- **It showed** when keyed takes' replies had filled the quota. Fourteen minutes later writes were still refused.
- **Cause.** The sweep waited for an entry that was being written anyway, and a refused write makes none. Unread watches waited for a batch likewise.
- **Fix.** Each pass of the sweep notes when the next row is due, and the leader wakes then, as it does for the next watch to end. An idle partition writes at most an entry a second while rows expire, and none otherwise.
- **Test.** `RepeatsTest.aQuietSpaceGivesUpLargeRepliesAndTheEventsOfAnUnreadWatch`.
