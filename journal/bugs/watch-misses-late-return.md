# A late return was in neither a scan nor a watch

- **Found by** a reading of the project's own records, by a model, which then showed it on real processes.
- **How it showed.** A suspended taker gave four rows back after a watch and a scan had begun. A copy that was built from those two lacked them for good.
- **Cause.** Timely and late returns shared one path, which tells no watch. That is right only while no read can have missed the tuple.
- **Fix.** A late return that applies is an arrival for watches. The simulator's checker now demands that too.
- **Cost.** A watch that was open before the take sees the tuple a second time, as it would any new write.
- **Test.** `HandoversTest.aWatchReportsAReturnOnlyIfReadsCouldMissTheTuple`.
