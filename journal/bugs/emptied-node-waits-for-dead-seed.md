# An emptied node waited for a dead seed once more

- **Found by** `NoDiskRestoredTest` [in other histories](../scripted-tests-on-other-seeds.md). A model traced it.
- **How it showed.** Node 3's machine is dark, and node 2 starts on an empty folder without `--id`. After 20 s it still had not taken its place, so the operator could not remove node 3.
- **Cause.** Such a node takes its place by its address once the control group has twice failed to answer. But it noticed that only on its next round of the seeds, which cost 6 s for the dark seed and 3 s for another roll call.
- **Fix.** It takes the place at the second refusal, after 18 s in the worst order.
- **Cost.** None.
- **Test.** `NoDiskRestoredTest.theWordDoesNotCoverADiskThatHasLostSomething`, unchanged, which failed in 12 of 30 histories and now in none of 41.
