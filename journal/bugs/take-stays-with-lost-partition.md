# Takes spend their whole wait on a lost partition

- **Found by** a reading of the project's own records, by a model, which then showed it on real processes.
- **How it showed.** When two of five nodes died, up to 40 of 48 takers got `Unknown` after 20 s, while other partitions had thousands of jobs.
- **Cause.** An attempt had all of its call's time.
- **Fix.** After 2 s a lease looks for another partition with a match. The first attempt is withdrawn, and whatever it leased goes back. A keyed call stays, since only that partition knows what its key took.
- **What failed on the way.** Takes did the same at first. An outside check crashed a leader as it sent its reply: `blackboard take` got another tuple, exited with 0, and the first was gone for good. A wait is better than that loss, so it was undone.
- **Second fix.** A take moves on too if none of its copies can have had an effect: each was turned away, or never sent. The router already knows that, since it tells `Refused` from `Unknown` by it.
- **Third fix.** A take that the lost leader might have served still stayed, since only its client could give that tuple back. [Tuples in doubt](../tuples-in-doubt.md) ended that reason: the tuple is listed if its client never returns it.
  Staying was no safer, since the call then ended as `Unknown` and left the same tuple in the same place. So at level 7 a take moves on like a lease. A client that closes first waits up to 5 s for the return.
- **Not built.** The second take could carry the first one's withdrawal, so that nothing is ever listed. That needs a new request, a new letter and a stored queue of returns.
- **Test.** Three tests in `ManyTakersTest`, of which one kills the taker. The script on five real nodes passed five times of five.
