# A rule caught a limit and committed

**Found by** an outside test of the engine, by a model.

**How it showed.** A rule with `catch (RuntimeException e)` around an emit of 33 MiB stored its row, lost its tuple and was not parked.

**Cause.** The size of one tuple, the depth of nesting and the digits of a decimal were plain exceptions, and only the totals were checked again
after the body.

**Fix.** All limits on outputs throw `Budget.Exceeded`, which no handler of a program sees. The codec marks its limits as `PastLimitException`,
so a rule can still catch its other complaints, such as a null field.

**Cost.** Such errors now begin with `Exceeded`. A deployed rule that caught one is parked, as the manual always said.

**Test.** `BadRuleTest.aTaskThatCatchesALimitIsParkedAllTheSame`.
