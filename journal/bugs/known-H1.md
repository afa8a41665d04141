# A regular expression stopped every space of a node

**Found by** the project itself, as a known issue; an outside test of overload, by a model, showed its reach.

**How it showed.** Four texts on which `(.*,){20}P` backtracks were never parked. Writes to another space got 503, and `drop` hung.

**Cause.** The JDK's code has no checks, and the workers were a fixed number.

**Fix.** `Stoppable` stands in for the calls that make endless work of a small input. A regular expression reads a text that checks, a stream
of generated elements gets a stage that checks, and a large power is squared step by step.

No such list is complete: `modPow` on huge numbers is not on it. So while every worker has been in one job for half a second, the pool starts a spare
thread for the spaces that hold none. Giving it to any space would only have let the bad one take that too. A node logs a call that
ignores its verdict, with the trace. Such a call keeps its core and its partition until it returns, or the node is restarted.

Rewriting the JDK's own classes would reach every call, but needs an agent, which an application that embeds a node does not have.

**Cost.** A counter for each character that a regular expression reads, and for each generated element of a stream.

**Test.** `BudgetTest.aTaskCannotOutlastOrSwallowItsBudget`, `StoppableTest`, `PoolTest.aSpaceThatHoldsEveryThreadGetsNoMoreAndStopsNoOther` and
`BadRuleTest.aCallThatCannotBeStoppedStopsNeitherAnotherSpaceNorADrop`.
