# Takes spent their whole wait on a lost partition

- **Found by** a reading of the project's own records, by a model, which then showed it on real processes.
- **How it showed.** When two of five nodes died, up to 40 of 48 takers got `Unknown` after 20 s, while other partitions had thousands of jobs.
- **Cause.** An attempt had all of its call's time.
- **Fix.** After 2 s it looks for another partition with a match. The first attempt is withdrawn, and whatever it took goes back. A keyed take stays, since only that partition knows what its key took.
- **Cost.** A take that succeeds can cause a late return elsewhere.
- **Test.** `ManyTakersTest.takesLeaveALostPartitionAndLoseNothingThere`.
