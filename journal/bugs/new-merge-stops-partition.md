# A new merge passed its trial and then filled the node

- **Found by** a reading of the project's own records, by a model, which then showed it on real processes.
- **How it showed.** Of 30,000 samples at one key, the last came in pairs, and the merge made a histogram of each pair. The deploy passed, and the partition then served nobody.
- **Cause.** The trial kept only a key's first 512 KiB of rows, and took the rest to add nothing.
- **Fix.** It also keeps a sample of the later rows, chosen by hash, and scales up what their merges add.
- **Considered.** Keeping every row. Partitions are tried side by side, and a node may be the one that deploys, so that could fill its heap.
- **Cost.** Up to 512 KiB more for each partition's trial.
- **Test.** `FullSpaceTest.aNewMergeIsJudgedByItsResultsWhereverInAKeyTheyCome`.
- **Later.** [Rows that miss the sample](rare-merge-stops-partition.md) are parked if their results do not fit.
