# resume --all started the rules one at a time

**Found** by an outside tester of 0.7.0, a model.

**Symptom.** Bills passed their deposits, the longer timer won, and an expiry deleted work that was ready.

**Cause.** The command sent one change for each rule, in the order of the alphabet.

**Fix.** One change of the control group lifts them all, from level 8 on. See [the design](../a-pause-only-delays.md).

**Test.** `PausesOnlyDelayTest.aPausedCopyStandsStillAndThenEndsLikeAnyOther`.
