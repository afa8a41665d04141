# A counter of tasks fell

**Found by** an outside test of the operator's tools, by a model.

**How it showed.** After a deploy renamed a rule, `tasks_total` went from 1,000 to 10.

**Cause.** A partition's figure was the sum over the present program's rules, though `Tally` keeps the others' counts.

**Fix.** The partition reports the sum of all.

**Cost.** `Stats` has one more component.

**Test.** `SpaceFiguresTest`.
