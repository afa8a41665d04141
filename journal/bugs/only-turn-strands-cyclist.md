# An only-turn for cars stranded a cyclist

**Found** by a new tester of the fix, a model.

**Symptom.** Where the road ahead has `bicycle=use_sidepath`, the turn onto its side path was banned too. No release had this.

**Cause.** The fix for trucks kept every `only_*` that a car can obey, for bikes as well.

**Fix.** Those who do not drive are free of one whose target they may not use, as before.

**Test.** `ProfilesTest.anOnlyTurnIntoARoadWithoutBikesLeavesThemItsSidePath`.
