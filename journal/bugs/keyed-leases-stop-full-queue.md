# A full queue refused keyed leases, with none standing

- **Found by** a test of this round's fixes on real processes, by a model. 0.3.0 did not have it.
- **It showed** as four workers drained a bag at its quota, leasing under keys. At 554,500 of 608,000 jobs they got `full`, until replies would expire.
- **Cause.** Some leases may always stand, but `RoomCheck` counted the stored replies among them. Past a 32nd, a lease had only the room below the space's ceiling.
- **Fix.** Only standing leases and watches count there. Replies have their own level, half of the reserve, as those of takes do.
- **Cost.** Leasing and releasing under keys without end now fills a node to 68% of its heap, not 61%, which leaves other spaces no writes until the replies expire.
  Keyed takes and writes could do that before. A drain whose replies and outputs outweigh its jobs by over a fifth still waits: the first result must be kept.
- **Test.** `FullPartitionTest.aFullQueueDrainsByKeyedLeasesThoughTheirRepliesStay` stopped at 102,000 of 125,000 without the fix. With jobs of 200 bytes it passed either way.
