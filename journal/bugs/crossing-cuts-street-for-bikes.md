# A crossing's access tag cut the street in two

**Found** by an outside tester of 0.7.0, a model.

**Symptom.** A cyclist went 1,519 m in place of 629 m round `highway=crossing` with `bicycle=no`.

**Cause.** An access tag on any node made a barrier.

**Fix.** Without a barrier, the access tags of a crossing stop nobody. At rails the path is the crossing, so they still stop walkers, and `access` stops all. At first [a walker could then cross](walker-crosses-at-foot-no.md) at a crossing with `foot=no`.

**Test.** `ProfileTagsTest.nodes`.
