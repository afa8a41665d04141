# A deposed coordinator crashed its node

- **Found by** the simulator, in seed 731452794 of 0.5.0, which an outside test ran. A model [traced it](../six-failed-seeds.md).
- **How it showed.** In a space with tiers, partition 0's leader had been replaced without knowing it. A late report ended its node with "a space cannot go from…".
- **Cause.** A coordinator believes a later tier that has just begun its next run, since tiers are told before that is logged. It did not ask whether the tier before had begun that run.
  The report came from the successor's run, and put one tier ahead of the one before. A -1, for "none", among the torn versions made the coordinator check a standing that it had not changed.
- **Fix.** `Standing.mayHaveTold` also looks at the tier before. `Announcer` keeps -1 out.
- **Cost.** None.
- **Test.** `DeposedCoordinatorTest` pauses the leader, and lets its successor make runs, a deploy and a joint run. It then hands the old one the mail of one tier, or any eight in any order. Without the fix 18 of its 43 cases fail.
  Either half of the fix hides the crash, so `TiersTest` has a case for the first. It was not shown on real processes.
