# One write of 0.6 MB ended a fifth of 100 watches that kept up

- **Found by** an outside test of the clients, by a model.
- **How it showed.** On a node of 3 GiB, 100 watches of one key were all being polled. One write of 600 tuples of 1 KB ended 20 of them as `expired`.
- **Cause.** An event was stored once for each watch, and a partition keeps at most 48 MiB of them.
- **Fix.** From level 6 on, watches of one template share a feed, which stores each event once until the last has read it. A watch that joins notes where it starts; clients already accept a leap in the numbers. A batch answers only a queue's worth of polls, since each answer is a copy.
- **What failed before.** An attempt shared tuples among all watches, with a bitmap for each watch and block. Ending one watch then freed nothing, and a batch could take seconds to end enough. A feed ends all its furthest watches at once.
- **Cost.** None measured.
- **Test.** `ManyWatchesTest`.
- **Limits.** Different templates that match the same tuple still store it once each, as do watches from before `cluster finalize`.
  The script `overlapping-watches-end-early` shows the first: 27 of 100 watches end on a node of 1.2 GB.
