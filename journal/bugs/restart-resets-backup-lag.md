# A restart hid a backup's lag

**Found by** an outside tester of 0.7.0, a model.

**How it showed.** The metric fell from 71 s to 8 s, though nothing had been saved.

**Cause.** Followers and standbys counted from their own start.

**The fix.** A follower counts from its target's newest state. Without a state either reports `+Inf`. So does a follower whose target has lost a file, until a new base is saved; a later tester saw that its steps kept the lag low meanwhile.

**Test.** `DatedStatesTest.aRestartedFollowerCountsItsLag...` and `TargetUpkeepTest.stepsCoverNothing...`.

**Cost.** A first save or fill of over a minute raises the alert.
