# A truck passed a ban on cars that was given by lanes

**Found** by an outside tester of 0.7.0, a model.

**Symptom.** `motorcar:lanes=no|no` stopped the car but not the truck.

**Cause.** The keys of `barred_with` had a lookup of their own, which knew neither lanes nor times.

**Fix.** Both lookups use `Verdict.byLanes`, and times are dealt with before either.

**Test.** `SpellingsTest`, `ProfileTagsTest`.
