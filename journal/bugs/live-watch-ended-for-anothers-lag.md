# A healthy watch was ended for another's lag

**Found by** an outside test of the clients, by a model.

**How it showed.** One watch of large tuples was never polled. Another, of small ones, was polled all the time, and expired while
under 1 KB behind.

**Cause.** The limit is in bytes, but `Watches` ended the watch with the most events, and went on until it came to the large one.

**Fix.** It ends the one that holds the most bytes, both at the partition's limit and at the node's.

**Cost.** A watch's bytes are counted by a scan when a limit is reached, and kept until it is next polled.

**Test.** `FollowersTest.anAbandonedWatchOfLargeTuplesDoesNotEndALiveOneOfManySmall`.
