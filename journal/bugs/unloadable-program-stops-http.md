# A program that the nodes could not load stopped HTTP calls

**Found by** a test of this round's fixes on real processes, by a model. The last two faults below came from reading.

**How it showed.** A lookup table fitted the command's heap and not the nodes'. The deploy needed no hold, and was saved. The old revision's tasks went on,
but every HTTP call on the space got 400.

**Cause.** Only a deploy with a hold was tried on the nodes. And a node's HTTP side is a client, which loaded the newest revision alone.

**Fix.**

- Every new jar is tried on the nodes, also for a new space. A node that has the jar loaded says yes at once, since a second copy might not fit and a rollback would be refused.
- A client that cannot load the newest revision asks partition 0 which one runs, and uses that. It asks again with its calls, and loads no more until the space has switched.
- A failed load of the revision that runs was never tried again, or four times if it was the newest. Now it is, every four minutes at the least.
- `ControlMachine.restore` discarded its jars first, so an image that was still being read would have lacked them. It keeps those that the new image has, and discards the rest at the end.

**Cost.** Each deploy takes one more load, and waits up to 8 s for a node that has fallen silent. Beyond eight nodes, or on one that is down, a program is still saved untried.
While the older revision stands in, an HTTP call costs a question to partition 0.

**Test.** In `UnfinishedUpgradesTest`: `oneThatNeedsNoHoldIsTriedOnTheNodesToo`, `goingBackNeedsNoSecondCopyOfTheProgramThatRuns`,
`aClientThatCannotLoadTheSavedProgramUsesTheOneThatRunsUntilTheSwitch` and `theProgramThatRunsIsTriedUntilItLoads`. And `ControlMachineTest.aRestoreDiscardsOnlyTheJarsThatItsWholeImageLacks`.
