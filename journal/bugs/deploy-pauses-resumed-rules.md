# A deploy paused again the rules of a restored copy that had been resumed

**Found** by a new tester of the fix, a model.

**Symptom.** After `restore --paused` and `resume deposit`, a deploy stopped `deposit` without a word. No release had this.

**Cause.** To keep a new rule from starting in a paused copy, the deploy paused all rules of the next program.

**Fix.** It pauses only those that the present program lacks.

**Test.** `PausesOnlyDelayTest.aDeployDoesNotPauseAgainWhatWasResumedByName`.
