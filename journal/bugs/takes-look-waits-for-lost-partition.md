# Takes that looked together waited for a lost partition

- **Found by** a model, in a test for [takes that stay with one](take-stays-with-lost-partition.md).
- **How it showed.** One of two partitions is down, and one client begins 15 takes without a key. Some wait for the lost partition, although the other has 50 matches.
- **Cause.** To spread the takes, a look passes over a partition that another look has just found. It came back to it only once every partition had answered or timed out.
- **Fix.** It comes back after 50 ms.
- **Cost.** Where answers differ by more than that, takes spread less evenly.
- **Test.** `ManyTakersTest.takesThatLookTogetherDoNotWaitForALostPartition`.
