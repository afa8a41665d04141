# Two power cuts in a row made an intact disk count as lost

- **Found by** the simulator, in 2 of 3,000 seeds, once it [cut starts short](../blind-spots.md).
- **How it showed.** A node lost power, started, and lost it again within milliseconds. If one other disk was emptied too, the partition waited for an operator to accept a loss, although two disks had everything.
- **Cause.** A replica told its leader its new boot id before that was on disk, and the leader named it in the log. After the second cut the replica did not know the id. So it concluded that [another folder had run in its place](../one-seat-many-folders.md).
- **Fix.** An unsure replica's messages wait until its boot id is durable, as they do for a vote.
- **Cost.** One sync before the first message of a new or rebooted replica.
- **Test.** `ShortStartsTest`, which failed at all three levels.
