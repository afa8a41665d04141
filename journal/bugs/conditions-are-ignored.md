# A truck ignored bans and exceptions that are written as conditions

**Found** by an outside tester of 0.7.0, a model.

**Symptom.** A truck of 40 t drove through `hgv:conditional=no @ (weight>7.5)`, and stopped 778 m short of a goal behind `maxweight:conditional=none @ destination`.

**Cause.** Every conditional tag was taken for a timed one, and nothing read its value.

**Fix.** `ProfileTags` folds each condition that the profile decides into its plain tag, for ways, nodes and restrictions. See [reading a tag once](../reading-a-tag-once.md). Maps need `load --replace`.

**Test.** `SpellingsTest`, `ProfileTagsTest`.
