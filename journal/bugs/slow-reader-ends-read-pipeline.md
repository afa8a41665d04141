# A client that left replies unread lost its pipeline of reads

**Found** by an outside check of the pipelines, by a model. No release has it.

**It shows** when a client pipelines 200,000 reads, and leaves the replies unread for 3 s. A read got 429, and the connection closed.

**Cause.** The server read on to find a hang-up. It could send no probe into the full socket, so it read until it had no room.

**Fix.** It does not read on while its replies are backed up. No change starts then, and a closed socket fails the write.

**Cost.** None.

**Test.** `StalledReadsTest.allAreServedAfterTheClientLeftRepliesUnread`.
