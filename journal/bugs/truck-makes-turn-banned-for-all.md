# A truck made a turn that an only_right_turn forbids

**Found** by an outside tester of 0.7.0, a model.

**Symptom.** It turned left if it was too heavy for the street on the right.

**Cause.** An `only_*` was dropped as a mistake whenever the profile lacked its target.

**Fix.** It is dropped only if the shipped car may not use the target either. Otherwise the other turns stay banned.

**Test.** `ProfilesTest.anOnlyTurnThatATruckIsTooHeavyForStillBansTheOthers`.
