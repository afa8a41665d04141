# Takes spend their whole wait on a lost partition (mended in part)

- **Found by** a reading of the project's own records, by a model, which then showed it on real processes.
- **How it showed.** When two of five nodes died, up to 40 of 48 takers got `Unknown` after 20 s, while other partitions had thousands of jobs.
- **Cause.** An attempt had all of its call's time.
- **Fix.** After 2 s a lease looks for another partition with a match. The first attempt is withdrawn, and whatever it leased goes back. A keyed call stays, since only that partition knows what its key took.
- **What failed on the way.** Takes did the same at first. An outside check crashed a leader as it sent its reply: `blackboard take` got another tuple, exited with 0, and the first was gone for good. A wait is better than that loss, so it was undone.
- **Second fix.** A take moves on too if none of its copies can have had an effect: each was turned away, or never sent. The router already knows that, since it tells `Refused` from `Unknown` by it.
- **Open.** A take that the lost leader may have served stays. Only its client could later give that tuple back, and may have exited by then. To mend this, the second take must carry the first one's withdrawal, for its partition to pass on over their channel. That needs a new request, a new letter and a stored queue of returns, and was not built.
- **Test.** `ManyTakersTest.leasesLeaveALostPartitionAndKeepNothingThere` and `takesLeaveALostPartitionThatTheyCannotHaveReached`, and the known issue `take-stays-with-lost-partition`.
