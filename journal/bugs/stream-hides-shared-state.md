# A rule could change a constant by any route that the analysis lost

**How it showed.** A rule got a static list out of a stream, a `forEach` or a map of its own, and added to it. The second user's cart held the first user's tea.
A rule that stored an array's `hashCode` gave two results for equal inputs. Sound rules paid for the check: `removeIf` on a default's entries was parked, and a loop over a constant `EnumMap` took 15 times as long.

**Cause.** Only the instructions to which an analysis could follow a shared object were checked, and only in jars that 0.6.0 had marked.

**Fix.** [Guards by declared type](../guarding-constants.md), for every stored program. `Doubts`, `DoubtedSteps`, `Wrappers` and the mark are gone.

**Tests.** `ConstantsTest` has 82 routes to a change and 21 harmless uses, and `IdentitiesTest` the hashes and texts.
Five of the six scripts passed as they were. `stream-hides-shared-state` took only a refusal or two carts for an answer, and both its tasks are now parked, as in its two siblings.

**A wrong guess.** We took every class inside `ImmutableCollections` for unchangeable, but its iterators lie there too. The test's constant iterator showed it.
