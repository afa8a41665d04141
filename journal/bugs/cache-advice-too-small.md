# The advised cache and number of regions were too small for a real map

- **Found by** an outside test of regional services, by a model.
- **How it showed.** For Utrecht, whose index takes 8 MiB, a service advised 5 MiB or two regions. Both warned again.
- **Cause.** The advice used 48 bytes an edge, a figure for generated roads that was chosen low so as to warn early only when sure. It also took regions to be equal.
- **Fix.** It allows a map 140 bytes an edge, and the largest region twice the mean. Where the ids, which every region holds, need a larger cache, it says so. Utrecht now gets 14 MiB or nine regions, and both fit.
- **Cost.** The advice errs high. It is still an estimate: scaling by the share of cells that fitted would mislead, since the wide upper cells come first.
- **Test.** `SmallServiceTest.theAdvisedCacheAndRegionsHoldACity`.
