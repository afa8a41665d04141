# A clock that leapt ahead deleted rows for good

**Found** by a model that read the project's own records of 0.7.0.

**Symptom.** On a lone node, or with most clocks set wrongly together, every row that expires went at once.

**Cause.** Expiry went by the agreed clock, which outvotes only a minority. A leap had been rejected as evidence, since it may be a correction.

**Fix.** To delete late is safe after a mistake and after a correction. So rows go by the lowest setting that the node's own clock has had in the last hour, and the node warns. The guard reads the node's own clock, not the agreed one, whose first readings are low by design and would have held rows for an hour after each start. It does not hold `at` timers, which promise not to slip, and it cannot see a clock that is wrong from the node's start. Asking the control group in a cluster of over nine nodes was left out: all 1,000 of Meridian's nodes would ask three, and a node would need more answers before it may fire.

**Test.** `RowExpiryTest.aLeapOfAllClocksDeletesNothingForAnHour`.
