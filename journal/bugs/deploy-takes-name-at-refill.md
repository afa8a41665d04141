# A waiting deploy took a standby's name at a refill

**Found** by a new tester of the fix, a model.

**Symptom.** The standby ended, and an empty space served under its name, in 3 of 7 refills.

**Cause.** A standby refills by falling silent for 3 s and taking its own name, and a deploy could take it after the same 3 s.

**Fix.** A deploy needs 20 s of silence, which also covers a restart. So a deploy after a killed restore waits that long. Another restore of that name can still win the race.

**Test.** `StandbyTest.aWaitingDeployDoesNotTakeItsNameWhileItIsFilledAnew`.
