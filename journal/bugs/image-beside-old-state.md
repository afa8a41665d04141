# A follower ran out of memory as it took an image

- **Found by** an outside test of replication, by a model.
- **How it showed.** Three nodes of 256 MiB held 142 MB in one partition. One was paused while every row was rewritten, and died of a full heap on waking.
- **Cause.** The image was loaded beside the old state. A version from an earlier read kept that alive, and so did the replica's own
  checkpoint if one was being written. Neither was charged. A fast replay of the log, with no image, did the same, which showed only once images were mended.
- **Fix.** [The old state goes when an image replaces it](../an-image-starts-a-lineage.md), where the cost is too.
- **Tests.** `ImageTest`, `SlowCheckpointTest`, `StorageTest.aReceivedCheckpointEndsTheWritingOfAnOlderOne`, and for pins `OldVersionsTest.onlyAPinnedVersionOutlastsAnImage…`.
