# A watch lost events in a failover

- **Found by** the simulator's seed 9801090, when a model ran fresh seeds with [more crashes](../blind-spots.md). It was never in a release.
- **How it showed.** "The watch missed Job", or a poll was refused with "the watch has seen 0 events, not 1". Under constant reads, 60 failovers lost 52 to 103 of 2,970 events.
- **Cause.** A watch's events are stored at once, and its count at the end of a batch. Since [writes keep their order](../the-order-of-writes.md), those that wait for a cut get an entry of their own, which skipped that end. A leader that began from this entry gave the same numbers again, and overwrote the events.
- **Fix.** That entry stores the watches too. The same change came, independently, with the spreading of large merges over several entries. Nothing else that a batch's end does for calls is stored.
- **Cost.** None.
- **Test.** `WatchesAcrossFailoversTest`, which failed in six histories of six.
