# A profile's impassable ref or name was ignored

**Found** by an outside tester of 0.7.0, a model.

**Symptom.** A tanker drove along `ref=N237`, which its file closed.

**Cause.** The cache of verdicts hid every key that begins like a name.

**Fix.** It keeps the keys that the profile names.

**Test.** `ProfileTagsTest.anyTagCanBeImpassable`.
