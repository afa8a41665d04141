# A merge's results could outgrow its node

- **Found by** the model that mended [the trial of a new merge](new-merge-stops-partition.md).
- **How it showed.** A new merge made huge results of a few rows that its trial had not sampled. The partition filled, and served nobody. Ordinary arrivals had no check at all.
- **Cause.** Only the arriving tuple was charged, not what the merge made of it.
- **Fix.** A merge that makes more than it takes is charged for that. Past 68% of the heap it fails, so its arrival is parked whole and the partition goes on. A retry with room merges it.
- **Considered.** An exact trial, in several passes over a key: its time grows with the square of the key's size. Waiting for room: a chunk cannot wait, and a partition that regroups serves no take.
- **Cost.** Such arrivals need a retry, where a new merge used to go on by itself once room had been added.
- **Test.** `LargeMergesTest.anArrivalIsParkedIfItsMergeMakesMoreThanFits`.
