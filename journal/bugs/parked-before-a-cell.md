# What was parked in front of the cells at a switch was dropped without a word

- **Found by** reading the code, by a model.
- **How it showed.** A task of a door, a gate or an incident fails after the loader's last look and before the switch, and acknowledged writes are parked behind it. The loader left them, and a retry dropped them.
  Only an owner's handmade tuples are known to make such a task fail.
- **Cause.** `Settlement` knew only the tasks of cells and origins.
- **Fix.** It lists the rows of all of them as leftovers, and names the incidents that were not put or ended.
- **Cost.** A write that came after the switch, which its service has sent again, may be listed too.
- **Test.** `FailuresAtASwitchTest.whatIsParkedInFrontOfTheCellsAtTheSwitchIsReported`, for gates and incidents. No way was found to make a door fail.
- **Open.** If the loader dies at the switch too, a retry before the next load still drops them. `aRetryBeforeAnyLoaderHasLookedStillDropsWhatWasParkedAtAGate` asserts that.
  A probe through each ordered bag could hold the switch back, but would need a further stage in its run, and could not reach every origin's key. It was not built.
