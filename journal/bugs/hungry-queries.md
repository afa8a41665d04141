# Queries that hoard together ended a node

**Found by** an outside test of overload, by a model.

**How it showed.** Eight calls at once of a query that allocates without end, on a busy machine.

**Cause.** One thread judged each piece alone, and collected for each, while the others went on allocating. Nothing else stood between them and a full heap.

**Fix.** All suspects are stopped at one weighing, and a reserve stops them if that comes too late: see [whose memory](../whose-memory.md).

A process that fails all the same now tries for a while to print its first failure's trace, since a full heap often has room again in a moment.

**Cost.** See there.

**Test.** `RetrialTest`, `BadRuleTest.tasksThatHoardAreParkedAndThoseBesideThemAreNot` and `FatalTest`.
