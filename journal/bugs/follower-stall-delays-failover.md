# A follower that waited for its checkpoint made its group wait too

- **Found by** an outside test of this round's fixes, by a model. Its script was lost, and this cause was found again by reading.
- **How it showed.** A follower of a nearly full partition was paused while every row was rewritten. The leader died once status showed it caught up, and writes went on after 13 to 14 s.
- **Cause.** Since [the fix for old states](../an-image-starts-a-lineage.md), a follower applies no more beside its own checkpoint than there is room for. It won the election at once,
  but serves only when it has applied everything, and the checkpoint went on at its slow pace.
- **Fix.** A checkpoint that holds up a follower is written as fast as the disk allows, so that little piles up. One that holds up a leader is given up, which frees its memory too.
- **Cost.** Such a checkpoint is written again later, and a hurried one competes with the log for the disk. Not measured.
- **Test.** `SlowCheckpointTest.aFollowerThatComesToLeadDoesNotWaitForItsCheckpoint`.
