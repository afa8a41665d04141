# Walkers and cyclists turned round like cars

**Found** by an outside tester of 0.7.0, a model.

**Symptom.** A walker who turned back at a stop went 865 m in place of 157 m.

**Cause.** `continue_straight` was true by default for every profile, and turning round had a car's places and costs.

**Fix.** Only those who drive go straight on by default. The others turn at any node, at no cost, and their maps have no guarded junctions.

**Test.** `ProfilesTest.walkersAndCyclistsTurnRoundAtAStop`.
